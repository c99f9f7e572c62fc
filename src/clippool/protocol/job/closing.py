"""When a job's map phase has ended, judged from the times at which its shards arrive.

Each new shard extends an idle time-out, and the map phase has ended when that expires. The time-out never
reaches further ahead than the job's *patience*, which is the longest of three times: `MIN_PATIENCE_S`; the
time that the latest shards took, which grows as a map tails off; and the job's longest pause, such as the
one between two waves of shards, with a margin.

It takes `TRICKLE_SHARE` of the shards to extend the time-out by the patience less `DISCOUNT_S`, so a few
slow workers cannot keep a large job open.

A gap longer than the patience is either a pause or the wait for a straggler. It counts as a pause only
once enough shards have followed it, or while too many are missing for stragglers to explain.

Two signs suggest that more shards will come after the time-out: a recorded failure, which a second pass
may mend, and a fleet that fell silent at full speed with much left to do. Either extends the wait by
`EXTENSION_S`, once.

A single rollout arrives as its share of a shard.
"""

import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from clippool.model.errors import Invalid
from clippool.model.job import Cause
from clippool.model.ranges import Ranges, ids_in
from clippool.model.spec import Spec

MIN_PATIENCE_S = 1.8
PAUSE_MARGIN, RECENT_MARGIN = 1.2, 0.7
FIRST_PAUSE_MARGIN, MEAN_GAPS = 1.5, 8
RECENT_SHARE, MIN_RECENT_SHARDS = 0.02, 6
RESUMED_RECENT_SHARE = 0.2
TRICKLE_SHARE = 0.0025
DISCOUNT_S = 1.3  # so that a few retried shards do not delay a short job's result past 3 s
STRAGGLER_SHARE, MIN_PROOF_SHARDS = 0.03, 3
EXTENSION_S = 10.0
FULL_SPEED_MARGIN = 3  # the latest shards took at most this many times as long as usual

EXPECT_S = 2.0
DRAIN_QUIET_S = 0.12
MAX_DRAIN_S = 0.8
MIN_STALL_S = 0.25
CLIENT_RETRY_S = 0.3
MAX_RESEND_S = 10.0


class Arrivals:
    """The timing of one job's shards at one replica, in monotonic seconds."""

    __slots__ = (
        "_arrived_at",
        "_before_gap",
        "_counted",
        "_drained_at",
        "_elapsed_s",
        "_extended_until",
        "_idle_at",
        "_last_at",
        "_latest_s",
        "_lead_in_s",
        "_long_gap_s",
        "_long_gap_until_count",
        "_min_shards",
        "_patience_s",
        "_pause_s",
        "_pause_until_count",
        "_recent_s",
        "_retried_at",
        "_shards",
        "_silent_since",
        "has_failures",
    )

    def __init__(self, shards: float, now: float, min_shards: float = 0) -> None:
        self.has_failures = False  # a missing shard has a recorded failure
        self._shards, self._min_shards = shards, min_shards
        self._extended_until: float | None = None
        self._latest_s = 0.0  # like `_recent_s`, but with every gap counted in full
        self._counted = 0.0
        self._before_gap = -math.inf, 0.0, 0.0, 0.0
        self._arrived_at = self._last_at = now
        self._silent_since = math.inf  # before the latest shard, if that came alone
        self._idle_at = self._drained_at = self._retried_at = -math.inf
        self._patience_s = MIN_PATIENCE_S
        self._elapsed_s = self._lead_in_s = self._recent_s = self._pause_s = self._long_gap_s = 0.0
        self._pause_until_count = self._long_gap_until_count = 0.0

    def add(self, now: float, new_shards: float) -> None:
        """Note that `new_shards` shards got their first report."""
        if new_shards <= 0:
            return
        if self._extended_until is None and now > self._idle_at and self._counted >= self._min_shards:
            self._note_extension(now)
        shards, patience_s = self._shards, self._patience_s
        worth = new_shards / (TRICKLE_SHARE * shards)
        gap_s, self._silent_since = now - self._last_at, self._last_at if new_shards == 1 else math.inf
        self._arrived_at = self._last_at = now
        self._elapsed_s += gap_s
        if gap_s > MIN_STALL_S:
            self._before_gap = now, self._recent_s, self._pause_s, self._long_gap_s
        fading = math.exp(-new_shards / self._recent_shards)
        self._recent_s *= fading
        self._latest_s = (self._latest_s + gap_s) * fading if self._counted else 0.0
        if not self._counted:
            self._lead_in_s = gap_s
        elif gap_s <= patience_s:
            self._recent_s += min(gap_s, worth * (patience_s - DISCOUNT_S))
            self._learn_pause(gap_s)
        else:
            if not self._long_gap_s:
                self._long_gap_until_count = self._counted + max(STRAGGLER_SHARE * shards, MIN_PROOF_SHARDS)
            self._long_gap_s = max(self._long_gap_s, gap_s)
        self._counted += new_shards
        if self._long_gap_s and self._counted >= self._long_gap_until_count:
            self._recent_s += self._long_gap_s
            self._learn_pause(self._long_gap_s)
            self._long_gap_s = 0.0

        patience_s = self._renew_patience()
        added_s = worth * (patience_s - DISCOUNT_S)
        self._idle_at = (
            now + patience_s if self._idle_at < now else min(self._idle_at + added_s, now + patience_s)
        )
        self._drained_at = min(max(self._drained_at, now) + worth * DRAIN_QUIET_S, now + DRAIN_QUIET_S)

    @property
    def _recent_shards(self) -> float:
        return max(RECENT_SHARE * self._shards, MIN_RECENT_SHARDS)

    @property
    def _lacks_many(self) -> bool:
        """Whether more shards are missing than stragglers would explain."""
        return self._shards - self._counted > STRAGGLER_SHARE * self._shards

    def _may_resume(self) -> bool:
        if self.has_failures or not self._lacks_many:
            return self.has_failures
        usual_s = (self._elapsed_s - self._lead_in_s) / self._counted * self._recent_shards
        return self._latest_s <= FULL_SPEED_MARGIN * usual_s + MIN_STALL_S

    def _note_extension(self, now: float) -> None:
        """Fix the end of the extension, so that shards that come during it do not renew it."""
        if now > (quiet_at := self._quiet_at()) and self._may_resume():
            self._extended_until = quiet_at + EXTENSION_S

    def _renew_patience(self) -> float:
        self._patience_s = max(MIN_PATIENCE_S, RECENT_MARGIN * self._recent_s, PAUSE_MARGIN * self._pause_s)
        return self._patience_s

    def _learn_pause(self, gap_s: float) -> None:
        # Remember the longest pause. Forget it once half of the job has arrived without another like it.
        if self._counted > self._pause_until_count:
            self._pause_s = 0.0
        if gap_s > self._pause_s / 2:
            self._pause_s = max(self._pause_s, gap_s)
            self._pause_until_count = self._counted + self._shards / 2

    def resume(self, now: float, counted: float, age_s: float) -> None:
        """Start from shards whose arrival times are lost, as after a restart, using the job's age."""
        self._last_at = now - age_s
        if counted:
            self._counted, self._elapsed_s = counted, age_s
            self._lead_in_s, self._recent_s = age_s / 2, RESUMED_RECENT_SHARE * age_s
            self._last_at, self._idle_at = now, now + CLIENT_RETRY_S + self._renew_patience()
        self._retried_at = now + CLIENT_RETRY_S

    def disturb(self, now: float) -> None:
        """Note a fault in the service: the gap before `now` is not a pause, and reports may be in retries."""
        self._last_at = now
        self._retried_at = now + CLIENT_RETRY_S
        gap_ended_at, recent_s, pause_s, long_gap_s = self._before_gap
        # A stalled process reads its backlog first, so undo what that gap taught.
        if now - gap_ended_at < CLIENT_RETRY_S:
            self._recent_s, self._pause_s = min(self._recent_s, recent_s), min(self._pause_s, pause_s)
            self._long_gap_s = min(self._long_gap_s, long_gap_s)
            self._idle_at = min(self._idle_at, now + self._renew_patience())

    def start_drain(self) -> None:
        """Forget the recent pace: shards that were noted all at once would look like a fast one."""
        self._drained_at = -math.inf

    def drained_at(self, map_ended_at: float, coming_at: float = -math.inf) -> float:
        """When the reports that were in flight at a team's `close` count as drained."""
        quiet_at = max(max(map_ended_at, coming_at, self._retried_at) + DRAIN_QUIET_S, self._drained_at)
        return min(quiet_at, map_ended_at + MAX_DRAIN_S)

    def may_be_in_retries(self, at: float) -> bool:
        return at < self._retried_at

    def came_after_drain(self, map_ended_at: float) -> bool:
        """Whether the latest shard is a straggler: it came alone, when nothing was in flight any more."""
        return self._arrived_at - max(self._silent_since, self._retried_at, map_ended_at) > DRAIN_QUIET_S

    def inferred_end_at(self) -> float:
        """When the end is inferred if nothing more arrives; inf before the first arrival."""
        quiet_at = self._quiet_at()
        if not self._counted or not self._may_resume():
            return quiet_at
        return quiet_at + EXTENSION_S if self._extended_until is None else max(quiet_at, self._extended_until)

    def _quiet_at(self) -> float:
        if not self._counted:
            return math.inf
        # Clients resend reports that a fault held up, so wait a little after it for those.
        idle_at = max(self._idle_at, self._retried_at + min(self._patience_s / 2, MAX_RESEND_S))
        if self._lacks_many:
            silence_s = FIRST_PAUSE_MARGIN * max(self._lead_in_s, self._long_gap_s)
            idle_at = max(
                idle_at, self._arrived_at + max(silence_s, MEAN_GAPS * self._elapsed_s / self._counted)
            )
        return idle_at


def infers_end(spec: Spec) -> bool:
    """Whether to infer the end. A job with a task never does, since its scheduler knows."""
    return spec.close == "auto" and not spec.task


def check_expected(expect: int | Ranges | None, shards: int) -> None:
    if isinstance(expect, list):
        ids_in(expect, shards, "expect")
    elif expect is not None and expect > shards:
        raise Invalid(f"expect is {expect}, and the job has only {shards} shards")


class Ending:
    """Whether a team has ended a job's map phase, and so when the job is due. A redo starts a new one."""

    def __init__(self, spec: Spec) -> None:
        self.ended_at: float | None = None
        self.expect: int | Ranges | None = None
        self.coming_at = -math.inf  # when some node last had reports that waited for their sender
        self.is_over = False  # as in `Note`
        self._was_closed = False  # by its team
        self.is_confirmed = False  # the senders have said that no report is in flight. See `reducer/drain.py`
        self._spec, self._covered_at = spec, math.inf
        self._expected_count, self._expected_at = -1, -math.inf
        # Expected shards that had no report at the last check.
        self._lacking_ids: NDArray[np.int64] | None = None

    def end(self, now: float, expect: int | Ranges | None = None, *, is_over: bool = False) -> None:
        """Of several `close` calls, the one that expects the most stands."""
        self.is_over, self._was_closed = self.is_over or is_over, self._was_closed or not is_over
        if self.ended_at is None:
            self.ended_at = now
        if expect is None or expect == self.expect:
            return
        if isinstance(expect, int):
            ids, count = None, expect
        else:
            count = len(ids := ids_in(expect, self._spec.shards, "expect"))
        if count > self._expected_count:
            self.expect, self._expected_count, self._lacking_ids = expect, count, ids
            self._expected_at = now

    def await_leader(self) -> None:
        """Forget that it `is_over`."""
        self.is_over, self.ended_at = False, self.ended_at if self._was_closed else None

    @property
    def waits_for_coverage(self) -> bool:
        """Whether it has ended, and its drain has yet to begin."""
        return self.ended_at is not None and self._covered_at == math.inf

    def awaits_expected(self, counted: int, seen: Callable[[], NDArray[np.bool_]], now: float) -> bool:
        return now < self._expected_at + EXPECT_S and not self._has_all(counted, seen)

    def _has_all(self, counted: int, seen: Callable[[], NDArray[np.bool_]]) -> bool:
        if self._lacking_ids is None:
            return counted >= self._expected_count
        if len(ids := self._lacking_ids):
            self._lacking_ids = ids.compress(~seen().take(ids))
        return not len(self._lacking_ids)

    def lose_coverage(self) -> None:
        """A report with fewer scores replaced another, so drain again from the one that makes up for it."""
        self._covered_at, self.is_confirmed = math.inf, False

    def due(
        self, arrivals: Arrivals, changed_at: float, counted: int, seen: Callable[[], NDArray[np.bool_]]
    ) -> tuple[float, Cause]:
        """For a job that has enough coverage. At inf, only the team or the deadline can close it.

        `changed_at` is when it last gained a shard, and `seen()` says by shard whether it has a report.
        """
        if self.ended_at is None:
            return arrivals.inferred_end_at() if infers_end(self._spec) else math.inf, "inferred"
        if self.is_over:
            return self.ended_at, "map_ended"
        # If `close` came before the minimum was reached, drain from the report that reached it.
        if self._covered_at == math.inf:
            self._covered_at = changed_at
            arrivals.start_drain()
        drained_at = arrivals.drained_at(max(self.ended_at, self._covered_at), self.coming_at)
        if self.expect is None:
            is_drained = self.is_confirmed and not arrivals.may_be_in_retries(self.ended_at)
            return self.ended_at if is_drained else drained_at, "map_ended"
        has_all = self._has_all(counted, seen)
        # A team that expects less than its minimum has not said what is still to come.
        is_enough = self._expected_count >= self._spec.min_shards or arrivals.came_after_drain(self.ended_at)
        if has_all and is_enough:
            return self.ended_at, "map_ended"
        return drained_at if has_all else max(drained_at, self._expected_at + EXPECT_S), "map_ended"
