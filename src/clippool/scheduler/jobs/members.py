"""What one job knows of each worker."""

from dataclasses import dataclass, field

from clippool.model.limits import MAX_REST_S

RECENT_SHARDS = 4
FIRST_REST_S = 0.1


@dataclass(slots=True)
class Member:
    taken: int = 0  # shards that it was dealt from the deck
    copies: int = 0  # that it was dealt since it last took a shard from the deck, in rollouts
    attempts: int = 0  # that it was dealt
    first_dealt_at: float | None = None
    first_score_s: float = 0  # from then until its first score was heard
    draws: int = 0
    draw_s: float = 0  # the mean length of its recent draws
    slowness: float = 1
    overtaken: int = 0  # its attempts whose shards others ran far faster
    was_vouched_for: bool = False  # in an earlier job
    failed_shards: set[int] = field(default_factory=set)  # since its last success
    is_failing: bool = False  # it gets only trials
    rests: int = 0  # since its last success
    rest_until: float = float("-inf")
    quick_trials: int = 0  # in a row
    suspect_shards: set[int] = field(default_factory=set)  # that it runs, of those that may take it down
    first_estimate: float | None = None
    has_varied: bool = False  # its estimates are not all the same, as they are if no rollout really runs
    ignores_reach: bool = False  # as a worker before 0.12 does, or one that calls such a node
    clock_lead_s: float | None = None  # of its host's clock over its own, at its latest grant
    has_waited: bool = False  # to be cleared
    is_past_share: bool = False
    is_listed: bool = False  # in `unvouched_workers`

    def note_draws(self, count: int, seconds: float, rollouts_per_shard: int) -> None:
        self.draws += count
        weight = min(count / min(self.draws, RECENT_SHARDS * rollouts_per_shard), 1)
        self.draw_s += (seconds / count - self.draw_s) * weight

    def note_estimate(self, estimate: float) -> None:
        if self.first_estimate is None:
            self.first_estimate = estimate
        self.has_varied |= estimate != self.first_estimate

    def note_success(self) -> None:
        self.failed_shards.clear()
        self.is_failing, self.rests, self.rest_until = False, 0, float("-inf")

    def rest(self, now: float, most_s: float = MAX_REST_S) -> None:
        """Each rest is twice the last. A worker's slots fail together, and count as one."""
        if now >= self.rest_until:
            self.rest_until = now + min(FIRST_REST_S * 2.0 ** min(self.rests, 16), most_s, MAX_REST_S)
            self.rests += 1
