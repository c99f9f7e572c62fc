"""How fast a job's workers go. A step is one score, or a whole shard if its function yields none."""

from dataclasses import dataclass

from clippool.dispatch.messages import MAX_BEAT_S

HASTY = 8  # times faster than the typical worker
HASTY_IN_A_PAIR = 50  # with one other worker, that one may simply be slow
SLOW = 3
SLOW_SHARDS_TO_NAME = 3
MIN_TELLING_SHARD_S = 0.002  # below this, timings are noise
LONE_WITNESS_S = 10.0
LATENESS_BEATS = 64
FEW_WORKERS = 16
MAX_STALE_S = 2.0


@dataclass(slots=True)
class Pace:
    """One worker's record in one job."""

    joined_at: float
    given: int = 0
    busy_s: float = 0
    steps: int = 0
    guess_s: float | None = None  # a step's length, judged from an unfinished attempt
    has_stepped: bool = False
    is_gone: bool = False  # it fell silent, or handed its shard back
    overtaken: bool = False
    slow_in_a_row: int = 0
    failures_in_a_row: int = 0
    rest_until: float = 0

    @property
    def is_shown_slow(self) -> bool:
        """Sure enough to tell the team. One slow shard may just have been long."""
        return self.overtaken or self.slow_in_a_row >= SLOW_SHARDS_TO_NAME

    @property
    def has_spoken(self) -> bool:
        return bool(self.steps or self.failures_in_a_row) or self.guess_s is not None

    def has_a_vote(self, now: float) -> bool:
        """A wait for a first score that was cut short would pass for a fast pace."""
        if self.steps or self.failures_in_a_row:
            return bool(self.steps)
        if self.guess_s is None:
            return now - self.joined_at <= 2 * MAX_BEAT_S
        return self.has_stepped or not self.is_gone


class Paces:
    """Each worker has one vote on what is typical, however many shards it answers."""

    def __init__(self, planned_steps: int) -> None:
        self.of: dict[str, Pace] = {}
        self.steps_per_shard = planned_steps
        self.step_s = 0.0
        self.median_step_s = 0.0  # the same, but in a pair it is the slower worker's
        self.longest_pause_s = 0.0  # between two scores, in a shard that then finished in ordinary time
        self.lateness_s = 0.0  # of beats, lately
        self.witnesses = 0
        self.finishes = 0
        self._steps = self._workers_at_vote = self._gone = 0
        self._vote_at = 0.0
        self.is_measured = False  # if not, `step_s` is only a lower bound

    @property
    def shard_s(self) -> float:
        return self.step_s * self.steps_per_shard

    @property
    def present(self) -> int:
        return len(self.of) - self._gone

    def note_gone(self, pace: Pace, is_gone: bool = True) -> None:
        self._gone += is_gone - pace.is_gone
        pace.is_gone = is_gone

    def enrol(self, worker: str, now: float) -> Pace:
        return self.of.get(worker) or self.of.setdefault(worker, Pace(now))

    def note_lateness(self, late_s: float) -> None:
        self.lateness_s += (min(max(late_s, 0), MAX_BEAT_S / 2) - self.lateness_s) / LATENESS_BEATS

    def note_running(self, pace: Pace, steps: int, elapsed_s: float) -> None:
        pace.guess_s = elapsed_s / (steps + 0.5)
        pace.has_stepped |= steps > 0

    def note_finished(self, pace: Pace, steps: int, elapsed_s: float, pause_s: float) -> None:
        steps = max(steps, 1)
        pace.busy_s += elapsed_s
        pace.steps += steps
        pace.has_stepped, pace.failures_in_a_row = True, 0
        if elapsed_s > SLOW * max(steps * self.step_s, MIN_TELLING_SHARD_S):
            pace.slow_in_a_row += 1
        else:
            pace.overtaken, pace.slow_in_a_row = False, 0
            self.longest_pause_s = max(self.longest_pause_s, pause_s)
        if not self.finishes or not self.is_hasty(pace):
            self.finishes += 1
            self._steps += steps
            self.steps_per_shard = round(self._steps / self.finishes)

    def refresh(self, now: float, more_may_join: bool) -> None:
        """Take the upper median. A worker that has finished nothing votes with the time it has spent.

        Votes are recounted when the job is a quarter older, or has a quarter more workers.
        """
        workers = len(self.of)
        if not workers or (FEW_WORKERS < workers < 1.25 * self._workers_at_vote and now < self._vote_at):
            return
        age_s = now - next(iter(self.of.values())).joined_at
        self._workers_at_vote, self._vote_at = workers, now + min(age_s / 4, MAX_STALE_S)
        voters = [pace for pace in self.of.values() if pace.has_a_vote(now)]
        is_a_pair = len(voters) == self.present == 2 and not more_may_join
        if is_a_pair:  # one that gives no score may be hung, and would set the pace for good
            voters = [pace for pace in voters if pace.has_stepped or now - pace.joined_at <= LONE_WITNESS_S]
        votes = sorted((self._step_s_of(pace, now), pace.has_stepped) for pace in voters)
        self.witnesses = len(votes)
        if not votes:
            return
        middle = len(votes) // 2
        self.median_step_s, has_stepped = votes[middle]
        self.step_s = self.median_step_s
        # Newcomers have spent next to no time, which can put the fastest worker in the middle.
        self.is_measured = has_stepped and (not middle or any(stepped for _, stepped in votes[:middle]))
        if is_a_pair and self.is_measured and self.step_s < HASTY_IN_A_PAIR * votes[0][0]:
            self.step_s = votes[0][0]  # or the slower one would never be backed up

    def _step_s_of(self, pace: Pace, now: float) -> float:
        if pace.steps:
            return pace.busy_s / pace.steps
        return (now - pace.joined_at) / self.steps_per_shard if pace.guess_s is None else pace.guess_s

    def is_hasty(self, pace: Pace) -> bool:
        return self._outpaces(pace, HASTY if self.witnesses > 2 else HASTY_IN_A_PAIR)

    def _outpaces(self, pace: Pace, factor: float) -> bool:
        return self.shard_s > MIN_TELLING_SHARD_S and pace.busy_s * factor < pace.steps * self.step_s

    def awaits_a_witness(self, fleet_workers: int) -> bool:
        """One worker cannot vouch for itself while others have yet to join the job."""
        return self.witnesses < 2 and fleet_workers > self.present

    def is_plausible(self, pace: Pace, fleet_workers: int, now: float) -> bool:
        """Other workers have shown that shards can be done about as fast as this one does them."""
        if not (self.is_measured and pace.has_spoken) or self.awaits_a_witness(fleet_workers):
            return False
        awaits_a_third = fleet_workers > 2 and now - pace.joined_at < LONE_WITNESS_S
        return not (self._outpaces(pace, HASTY) if awaits_a_third else self.is_hasty(pace))

    def is_slow(self, pace: Pace) -> bool:
        step_s = pace.busy_s / pace.steps if pace.steps else pace.guess_s or 0
        return pace.overtaken or (self.shard_s > MIN_TELLING_SHARD_S and step_s > SLOW * self.step_s)

    def is_proven(self, pace: Pace) -> bool:
        """It has finished a shard of this job at an ordinary speed."""
        return pace.steps > 0 and not self.is_slow(pace)
