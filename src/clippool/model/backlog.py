"""How long a job will wait for slots, by its own team's queue and the pace at which that is dealt."""

from msgspec import Struct


class Backlog(Struct, frozen=True):
    undealt: int  # shards of the job
    running: int  # its attempts
    ahead: int = 0  # shards of other jobs that will be dealt before its last
    shards_per_s: float = 0  # that its team is dealt, or 0 if that is not known yet
    draining_s: float = 0  # from the last deal to the last report
