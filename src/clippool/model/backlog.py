"""What a task's scheduler says of one job's wait."""

from msgspec import Struct


class Backlog(Struct, frozen=True):
    """Its counts are of rollouts."""

    undealt: int
    running: int
    ahead: int = 0  # of other jobs, which will be dealt before this one's last
    per_s: float = 0  # that its team is dealt, or 0 if that is not known yet
    draw_s: float = 0  # the fleet's mean
    quiet_s: float = 0  # since its last score, or 0 if this scheduler has seen none
