"""When and where a rollout is tried again after a failure, and when it is given up.

A failure counts against its rollout. But a bad shard fails alone, so a streak of failed shards points to
something wider: on one worker to that worker, and across the job to an outage. A shard that has a score is
not bad, so each of its rollouts adds to that streak. The workers in a streak get only trials, of shards that
others could run. One that fails its trial too has its failures excused.
"""

from clippool.model.provenance import EVERY_ROLLOUT
from clippool.model.spec import Spec
from clippool.scheduler.jobs.attempts import Attempt
from clippool.scheduler.jobs.draws import OpenShard, Strike
from clippool.scheduler.jobs.members import Member
from clippool.scheduler.jobs.shards import Shards
from clippool.scheduler.messages import Census

STREAK = 3  # shards in a row
FIRST_RETRY_S, MAX_RETRY_S = 2.0, 8.0  # three tries outlast a fault of 5 s, even in a job of one shard
RETRIES_PER_DEADLINE = 30
OTHERS_FIRST_S = 1.0  # a worker leaves the retry of its own failure to others for this long
SUSPECT_DEATHS = 2  # one is most often the worker's own
DEATHS_PER_FAILURE = 2
SEPARATION = 6  # each death past the first divides by this the share of a worker's slots that suspects get


def failures_of(shard: OpenShard, attempt: Attempt) -> list[Strike]:
    """The earlier failures of the rollout that this attempt is running."""
    return [
        strike for strike in shard.strikes if strike.rollout == attempt.steps and strike.at < attempt.dealt_at
    ]


def _has_crashed_twice(shard: OpenShard) -> bool:
    return len(set(shard.crashed)) < len(shard.crashed)


def may_kill(shard: OpenShard) -> bool:
    """Whether it may be what takes down its workers or their processes, and its neighbours with them."""
    return len(shard.died_on) >= SUSPECT_DEATHS or _has_crashed_twice(shard)


def affected(attempt: Attempt) -> int:
    """What must wait, or be given up, when it fails. A shard function cannot skip a rollout."""
    return attempt.steps if attempt.worker.info.form == "rollout" else EVERY_ROLLOUT


class Retries:
    def __init__(self, spec: Spec, shards: Shards) -> None:
        self.longest_wait_s = spec.deadline_s / RETRIES_PER_DEADLINE
        self._spec, self._shards = spec, shards
        self._streak: list[int] = []  # the shard of each first failure since the job's last success
        self._failed: set[tuple[int, int]] = set()  # by shard and rollout, even if that was excused
        self._recovered_at = float("-inf")

    def note_success(self, member: Member, now: float) -> None:
        member.note_success()
        if len(self._streak) >= STREAK:
            self._recovered_at = now
        self._streak = []

    def note_failure(self, member: Member, shard: int) -> None:
        member.failed_shards.add(shard)
        member.is_failing |= max(len(member.failed_shards), len(self._streak)) >= STREAK

    def _wait_s(self, failures: int) -> float:
        return min(FIRST_RETRY_S * 2.0 ** min(failures - 1, 16), MAX_RETRY_S, self.longest_wait_s)

    def strike(self, shard: OpenShard, attempt: Attempt, now: float, *, is_whole: bool = False) -> None:
        target = EVERY_ROLLOUT if is_whole else attempt.steps
        earlier = [strike for strike in shard.strikes if strike.rollout == target]
        if earlier and attempt.dealt_at <= earlier[-1].at:
            return  # copies that ran together are one try
        shard.wanted_copies.clear()
        shard.strikes.append(Strike(target, attempt.worker.id, now))
        rollout = EVERY_ROLLOUT if is_whole else affected(attempt)
        if len(earlier) + 1 >= self._spec.max_attempts:
            shard.given_up.add(rollout)
        else:
            self._shards.delay(shard, rollout, now + self._wait_s(len(earlier) + 1))
        if not shard.has_failed or (shard.counted and (shard.index, rollout) not in self._failed):
            shard.has_failed = True
            self._streak.append(shard.index)
        self._failed.add((shard.index, rollout))
        if len(self._streak) >= STREAK or attempt.dealt_at < self._recovered_at:
            for index in (*self._streak[:STREAK], shard.index):
                self._excuse(index)

    def sound_rollout(self, index: int) -> int:
        """For a trial: one of the shard's that has a score, or else its first that has not failed."""
        if (shard := self._shards.get(index)) and shard.counted:
            return min(shard.counted)
        return next((at for at in range(self._shards.rollouts) if (index, at) not in self._failed), 0)

    def excuse(self, worker: str, member: Member) -> None:
        for index in member.failed_shards:
            self._excuse(index, worker)

    def _excuse(self, index: int, worker: str | None = None) -> None:
        shard = self._shards.get(index)
        if shard and (excused := [strike for strike in shard.strikes if worker in (None, strike.worker)]):
            shard.given_up -= {EVERY_ROLLOUT, *(strike.rollout for strike in excused)}
            shard.strikes = [strike for strike in shard.strikes if strike not in excused]
            self._shards.touch(shard)

    def note_death(self, shard: OpenShard, worker: str) -> None:
        shard.died_on.append(worker)
        if len(shard.died_on) >= DEATHS_PER_FAILURE * max(self._spec.max_attempts, 3):
            shard.given_up.add(EVERY_ROLLOUT)

    def _has_room_for(self, shard: OpenShard, worker: str, member: Member) -> bool:
        """Shards that may kill a worker are kept apart, and more strictly with each death.

        Large workers take many innocent shards with them, and those must not all run one at a time.
        """
        held = [each for index in member.suspect_shards if (each := self._shards.open.get(index))]
        slots = {each: a.worker.info.slots for each in held for a in each.live if a.worker.id == worker}
        member.suspect_shards = {each.index for each in slots}
        if not slots:
            return True
        together = {shard, *slots}
        if any(map(_has_crashed_twice, together)):
            return False
        deaths = max(len(each.died_on) for each in together)
        return len(together) <= max(max(slots.values()) // SEPARATION ** max(deaths - 1, 0), 1)

    def allows(self, shard: OpenShard, worker: str, member: Member, fleet: Census, now: float) -> bool:
        """A worker that may be broken must not use up a shard's tries while another could have them."""
        if may_kill(shard) and not self._has_room_for(shard, worker, member):
            return False
        if (
            self._shards.done
            and not member.draws
            and (member.failed_shards or len(shard.strikes) >= max(self._spec.max_attempts - 1, 1))
        ):
            return False
        tried = {*shard.died_on, *(strike.worker for strike in shard.strikes)}
        if worker not in tried or len(tried) >= fleet.sound:
            return True
        if not member.draws or shard.died_on.count(worker) >= SUSPECT_DEATHS:
            return False
        waited_s = now - shard.strikes[-1].at if shard.strikes else float("inf")
        return waited_s >= self._wait_s(len(shard.strikes)) + OTHERS_FIRST_S
