"""What a task's scheduler says of one job's wait."""

from msgspec import Struct


class Backlog(Struct, frozen=True):
    """Its counts are of rollouts."""

    undealt: int
    running: int
    ahead: int = 0  # of other jobs, which will be dealt before this one's last
    per_s: float = 0  # at which those and its own will be dealt
    draw_s: float = 0  # its mean, or 0 if that is not known yet
    quiet_s: float = 0  # since its last score, or 0 if this scheduler has seen none
    tail_s: float = 0  # from when its last rollout is dealt, or from now if later, until all have ended
    doubt: str | None = None  # why its time cannot be told
    is_blocked: bool = False  # by that reason, it is not getting on at all
