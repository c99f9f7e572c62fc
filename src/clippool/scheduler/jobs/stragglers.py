"""Keeps a job's last attempts from holding it up.

Nothing here chooses between draws. It moves rollouts that have not started, asks for copies that may start
some rollouts first or stand in later, and gives up draws openly, as lost.
"""

import math
import statistics
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import islice

from clippool.model.provenance import EVERY_ROLLOUT
from clippool.model.spec import Spec
from clippool.scheduler.jobs.attempts import LIVE, OPEN_END, Attempt
from clippool.scheduler.jobs.closing import MIN_OVERDUE_S, OVERDUE, Closing
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.first_scores import late_workers
from clippool.scheduler.jobs.lengths import MIN_DRAW_S, MIN_SLOW_S, SLOW, Lengths
from clippool.scheduler.jobs.members import Member
from clippool.scheduler.jobs.shards import Shards
from clippool.scheduler.messages import MAX_SCAN, Census

COPY_BUDGET, MIN_COPIED_SHARDS = 0.03, 4  # the share of a job's rollouts that its backups may repeat
MAX_BACKUPS = 2  # of one shard function
LAG = 2  # times the usual time
TELLING_DRAWS = 2
TRUSTED_S = 3.0  # a draw that has been unheard of for longer may have died with its worker
CHANCE = 0.06  # that a sound worker's draws of a shard are all longer than the others'
MIN_AT_ONCE, CHANCE_AT_ONCE = 4, 0.001
FAR_SLOWER = 10  # times. Waiting for such a worker would stall a job
SCAN_S_PER_ATTEMPT = 1e-4  # the pause after a search for overdue draws, for each attempt past `MAX_SCAN`
QUICK_DRAWS, MIN_QUICK_DRAWS = 0.15, 4  # the first is times the square root of the job's rollouts

Running = Sequence[tuple[Attempt, OpenShard]]  # live attempts


def _chance_of(own_long: int, own: int, long: int, others: int) -> float:
    """Fisher's exact test: the chance that so many of the `long` draws, or more, are among a worker's own."""
    ways = sum(math.comb(own, k) * math.comb(others, long - k) for k in range(own_long, min(own, long) + 1))
    return ways / math.comb(own + others, long)


def _long_draws(shard: OpenShard, worker: str) -> tuple[int, float] | None:
    """How many of a worker's draws of a shard are far longer than other workers', and the chance of that."""
    own, others, unfinished = list[float](), list[float](), 0
    for attempt in shard.valid():
        is_own = attempt.worker.id == worker
        (own if is_own else others).extend(max(draw.seconds, MIN_DRAW_S) for draw in attempt.draws)
        if attempt.state in LIVE and not attempt.is_batch:
            own += [attempt.age_s] * is_own
            unfinished += not is_own
    if not others:
        return None
    long_s, chances = max(SLOW * statistics.geometric_mean(others), MIN_SLOW_S), []
    for cut_s in long_s, max(long_s, *others):  # a slow outcome of theirs may be past the first
        own_long, others_long = (sum(seconds > cut_s for seconds in each) for each in (own, others))
        chances.append(
            _chance_of(own_long, len(own), own_long + others_long + unfinished, len(others) + unfinished)
        )
    return sum(seconds > long_s for seconds in own), min(2 * min(chances), 1)


def _is_slow_at_once(shards: Iterable[OpenShard], worker: str) -> bool:
    """Whether a worker's draws of these shards are far longer than other workers' draws of them.

    Its running draws are evidence too. They are the ones to be stopped, so chance must be far smaller. The
    shards' chances are combined by Fisher's method.
    """
    found = [each for shard in shards if (each := _long_draws(shard, worker))]
    surprise = max(-sum(math.log(max(chance, 1e-300)) for _, chance in found), 1e-9)
    terms = (math.exp(k * math.log(surprise) - surprise - math.lgamma(k + 1)) for k in range(len(found)))
    return sum(count for count, _ in found) >= MIN_AT_ONCE and sum(terms) < CHANCE_AT_ONCE


class Stragglers:
    def __init__(
        self,
        spec: Spec,
        shards: Shards,
        lengths: Lengths,
        members: Mapping[str, Member],
        width: Callable[[Attempt], int],
    ) -> None:
        """`width` gives the number of rollouts in one of an attempt's draws."""
        self._shards, self._lengths, self._members, self._width = shards, lengths, members, width
        self._policy = spec.policy.kind
        self._budget = max(COPY_BUDGET * spec.shards, MIN_COPIED_SHARDS) * shards.rollouts
        self._most_quick = max(QUICK_DRAWS * math.sqrt(spec.shards * shards.rollouts), MIN_QUICK_DRAWS)
        self._stops_from = 1  # the slowness above which a worker's draws are stopped
        self._max_backups = MAX_BACKUPS - (self._policy == "replicate")
        self._copied: set[Attempt] = set()
        self.overdue_at = math.inf  # when `give_up_overdue` may next find more, if nothing else happens
        self._scan_at = self._late_at = -math.inf
        self._unspared = 0, 0  # the done shards and unknown draws with which it last found too many
        self._shown: dict[str, float] = {}  # the slowness of the workers that their shards show to be slow
        self._unfinished: dict[str, int] = {}  # the attempts of some workers that have finished no draw

    def copy_late_workers(self, now: float) -> None:
        """Ask for copies of the running draws of workers whose first scores are late, ahead of any sweep."""
        if now < self._late_at or self._policy == "replicate":
            return
        self._late_at = now + SCAN_S_PER_ATTEMPT * len(self._members)
        for worker in late_workers(self._members, now):
            for shard in list(self._shards.of_worker[worker]):
                for each in shard.live:
                    is_own = each.worker.id == worker and each.worker.info.form == "rollout"
                    if is_own and each.steps < each.started:
                        self._copy(shard, each, (each.steps, each.started), 1)

    def begin_review(self) -> None:
        self._shown, self._unfinished = {}, {}
        for worker, slowness in self._lengths.lagging.items():
            own = self._shards.of_worker[worker]
            held = (shard for shard in own if any(each.worker.id == worker for each in shard.live))
            if slowness > SLOW and _is_slow_at_once(islice(held, MAX_SCAN), worker):
                self._shown[worker] = slowness
        self._stops_from = FAR_SLOWER if self._quick_draws() > self._most_quick else 1

    def _quick_draws(self) -> int:
        """How many finished draws of moderately slow workers have a running or stopped draw beside them.

        They count, and are those workers' quick outcomes. The stopped draws' ages would make up for that
        only if each worker's slowness were known exactly, and had been from its first draw. In practice each
        leaves a bias of about half a deviation, so a job that has many waits for such workers.
        """
        count = 0
        for worker, slowness in self._lengths.lagging.items():
            if SLOW < slowness <= FAR_SLOWER and (member := self._members[worker]).draws:
                own = self._shards.of_worker[worker]
                running = sum(each.worker.id == worker for shard in own for each in shard.live)
                count += min(member.draws, running + member.overtaken)
        return count

    def review(self, running: Running, fleet: Census, is_seeded: bool, now: float) -> None:
        """Look at some of the attempts of a job's last wave."""
        shards = self._shards
        for attempt, shard in running if self._policy != "none" and fleet.sound else ():
            if (
                slowness := self._shown.get(attempt.worker.id) or self._slowness(shard, attempt)
            ) > self._stops_from:
                age_s = attempt.age_s / self._width(attempt)
                self._lengths.add(
                    age_s, shard.group, shard.index, attempt.worker.id, attempt.elapsed_s, is_finished=False
                )
                shards.stop(attempt, "slow_worker", now, self._sound_age_s(attempt, shard, slowness, now))
                self._members[attempt.worker.id].overtaken += 1
        running = [each for each in running if each[0].state in LIVE]
        laggards = [attempt for attempt, _ in running if self._lags(attempt, is_seeded)]
        for attempt in sorted(laggards, key=self._remaining_s, reverse=True):
            self._relieve(shards.live[attempt], attempt, is_seeded)
        if self._policy != "replicate" and running:
            for shard in {shard: None for _, shard in running if shard.backups and len(shard.live) == 2}:
                self._end_duplication(shard, now)
            idle_slots = (fleet.idle_slots - shards.waiting_rollouts) * min(
                len(running) / len(shards.live), 1
            )
            self._share_out(running, math.ceil(idle_slots))

    def _sound_age_s(self, attempt: Attempt, shard: OpenShard, slowness: float, now: float) -> float:
        """How long a slow worker's draw would have run on a sound worker, to get as far.

        Of a worker with no finished draw, only the least slowness that once explained their ages is known.
        They have aged since, and must not pass for slow outcomes. That none of n draws has ended shows only
        that they are past the shortest of n.
        """
        worker, age_s = attempt.worker.id, attempt.age_at(now) / slowness
        if self._members[worker].draws:
            return age_s
        if worker not in self._unfinished:
            own = self._shards.of_worker[worker]
            self._unfinished[worker] = sum(each.worker.id == worker for one in own for each in one.valid())
        shortest_s = self._lengths.shortest_s(shard.group, self._unfinished[worker])
        return min(age_s / LAG, shortest_s * self._width(attempt))

    def _slowness(self, shard: OpenShard, attempt: Attempt) -> float:
        """Above 1 if its worker is shown to be slow: by its home, or by this shard's finished draws."""
        worker = attempt.worker.id
        if (known := self._members[worker].slowness) > 1 or len(shard.attempts) == 1 or not attempt.draws:
            return known
        if attempt.is_batch or (shortest_s := min(draw.seconds for draw in attempt.draws)) < MIN_SLOW_S:
            return 1
        if attempt.drawn_s <= SLOW * self._lengths.mean_s * len(attempt.draws):
            return 1
        rivals = (each for each in shard.valid() if each.worker.id != worker)
        others = sorted(max(draw.seconds, MIN_DRAW_S) for each in rivals for draw in each.draws)
        count, longer = len(attempt.draws), sum(seconds >= shortest_s for seconds in others)
        if math.comb(count + longer, count) / math.comb(count + len(others), count) > CHANCE:
            return 1
        own_s = statistics.geometric_mean(draw.seconds for draw in attempt.draws)
        ratio = own_s / statistics.geometric_mean(others)
        is_slow_for_job = own_s > SLOW * self._lengths.mean_s  # or the others may be too fast
        return ratio if ratio > LAG * SLOW and is_slow_for_job else 1

    def _lags(self, attempt: Attempt, is_seeded: bool) -> bool:
        if attempt.worker.id in self._lengths.lagging:
            return True
        if not (usual := self._lengths.usual.get(self._shards.group_of[attempt.shard])):
            return False
        expected_s = len(attempt.draws) * usual.mean_s + (usual.mean_s if is_seeded else usual.p99_s)
        return attempt.elapsed_s > max(LAG * expected_s * self._width(attempt), MIN_SLOW_S)

    def _remaining_s(self, attempt: Attempt) -> float:
        left = min(attempt.end, self._shards.rollouts) - attempt.steps
        recent = sorted([attempt.age_s, *(draw.seconds for draw in attempt.draws[-2:])])
        return left * max(attempt.elapsed_s / (len(attempt.draws) + 0.5), recent[(len(recent) - 1) // 2])

    def _relieve(self, shard: OpenShard, attempt: Attempt, is_seeded: bool) -> None:
        """Move a laggard's unstarted rollouts, or have a backup try to reach them first.

        A running draw is copied only if the copy may come to count: in a race, or as a stand-in.
        """
        may_be_replaced = is_seeded or attempt.worker.id in self._lengths.lagging
        if attempt.worker.info.form == "rollout":
            if shard.unstarted(attempt):
                attempt.asked_end = attempt.started
            if may_be_replaced and attempt.steps < attempt.started and self._policy != "replicate":
                self._copy(shard, attempt, (attempt.steps, attempt.started), 1)
        elif shard.backups < self._max_backups and attempt is shard.live[-1] and not shard.has_all_scores:
            if attempt.steps < shard.live[0].steps:  # a backup that lags as well shows that the shard is long
                return
            fresh_s = self._shards.rollouts * self._lengths.mean_s
            if may_be_replaced or (
                shard.unstarted(attempt) and min(map(self._remaining_s, shard.live)) > LAG * fresh_s
            ):
                cost = min(attempt.started + TELLING_DRAWS, self._shards.rollouts)
                shard.backups += self._copy(shard, attempt, (0, shard.size), cost)

    def prepare_stand_in(self, shard: OpenShard, attempt: Attempt) -> None:
        """For a draw that may be hung, though it is within its limit."""
        is_alone = not shard.wanted_copies and all(each.dealt_at <= attempt.dealt_at for each in shard.live)
        if is_alone and not (shard.has_all_scores or shard.given_up or shard.retry_at):
            self._copied.discard(attempt)
            self._copy(shard, attempt, (attempt.steps, min(attempt.end, shard.size)), 0)

    def _copy(self, shard: OpenShard, attempt: Attempt, rollouts: tuple[int, int], cost: int) -> bool:
        if self._policy == "none" or attempt in self._copied or cost > self._budget:
            return False
        self._budget -= cost
        self._copied.add(attempt)
        shard.wanted_copies.append(rollouts)
        self._shards.touch(shard)
        return True

    def _end_duplication(self, shard: OpenShard, now: float) -> None:
        """Once a backup is ahead, the first attempt starts no more. One that cannot catch up is stopped."""
        first, backup = shard.live
        if first.is_batch or first.end != OPEN_END or first.asked_end is not None:
            return
        if backup.started > first.started:
            first.asked_end = first.started
            self._members[first.worker.id].overtaken += first.elapsed_s > SLOW * backup.elapsed_s
        elif TELLING_DRAWS <= backup.steps < first.steps and self._remaining_s(backup) > self._remaining_s(
            first
        ):
            self._shards.stop(backup, "preempted", now)

    def _share_out(self, running: Running, idle_slots: int) -> None:
        """Ask for the tails of the longest ranges, for the slots that would otherwise be idle."""
        if idle_slots <= 0:
            return
        tails = []
        for attempt, shard in running:
            if attempt.worker.info.form == "rollout" and (unstarted := shard.unstarted(attempt)):
                if attempt.asked_end is None:
                    tails.append((unstarted, attempt))
                else:
                    idle_slots -= 1
        tails.sort(key=lambda tail: -tail[0])
        for unstarted, attempt in tails[: max(idle_slots, 0)]:
            attempt.asked_end = attempt.started + unstarted // (1 + max(idle_slots // len(tails), 1))

    def _overdue(self, limit_s_of: Callable[[int], float], now: float) -> set[tuple[int, int]]:
        """The shard and rollout of each awaited draw, if all are past their groups' limits."""
        unknown = set[tuple[int, int]]()
        for count, (attempt, shard) in enumerate(self._shards.live.items()):
            if count > MAX_SCAN:
                self._scan_at = now + SCAN_S_PER_ATTEMPT * count
            for rollout in shard.awaited(attempt):
                if rollout >= attempt.started or attempt.state == "dealt":
                    return set()
                limit_s = limit_s_of(shard.group) if shard.group in self._lengths.usual else math.inf
                if self._stops_from > 1:  # or it would give up the very draws that it is waiting for
                    limit_s *= min(self._lengths.lagging.get(attempt.worker.id, 1), FAR_SLOWER)
                age_s = attempt.age_at(min(now, attempt.heard_at + TRUSTED_S))
                if (left_s := max(limit_s * self._width(attempt), MIN_OVERDUE_S) - age_s) >= 0:
                    self.overdue_at = now + left_s
                    return set()
                unknown.add((shard.index, rollout))
        return unknown

    def give_up_overdue(self, closing: Closing, now: float) -> list[Attempt]:
        """Stop the job's last draws, if all are overdue and it can spare them. Returns their attempts.

        Ranking all of a large job's draws is dear, so it waits until these are long among the recent ones.
        Thousands may be, while only the quick outcomes have ended, so a long search is not soon repeated.
        """
        if now < self._scan_at:
            self.overdue_at = self._scan_at
            return []
        shards, usual, self.overdue_at = self._shards, self._lengths.usual, math.inf
        if not self._overdue(lambda group: usual[group].p99_s, now):
            return []
        unknown = self._overdue(
            lambda group: OVERDUE * (closing.lengths.p99_s(group, now) or usual[group].p99_s), now
        )
        if not unknown or not shards.done or (len(shards.done), len(unknown)) == self._unspared:
            return []
        if any(each.gaps or each.retry_at for each in shards.open.values()):
            return []
        coverage = sum(1 if each.whole else len(each.earliest) / each.size for each in shards.open.values())
        if not closing.can_spare(shards.done, Counter(shards.group_of[at] for at, _ in unknown), coverage):
            self._unspared = len(shards.done), len(unknown)
            return []
        for attempt in (stopped := list(shards.live)):
            shards.stop(attempt, "overdue", now)
        for index, rollout in unknown:
            shard = shards.open[index]
            shard.given_up.add(rollout if shard.earliest else EVERY_ROLLOUT)
        return stopped
