"""The draws that were running when a `from_job` was closed, and their ages.

The job may have been closed because of a draw, so each stays unknown. Whether it was hung shows only once its
stand-in has run, so the estimator decides that.
"""

import math
from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from clippool.model.censoring import MIN_AGE_S
from clippool.model.provenance import LostDraw
from clippool.scheduler.jobs import accounting, checkpoints
from clippool.scheduler.jobs.attempts import Listed
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.saved import Saved
from clippool.scheduler.jobs.shards import Shards
from clippool.scheduler.jobs.slices import Work, each_in_slices
from clippool.scheduler.jobs.watching import NO_WATCH, Watch, allowed_error_s

DECODE_WEIGHT = 10  # of a checkpoint in a slice, beside its shard's rollouts


class EarlierJobs:
    def __init__(self, shards: Shards) -> None:
        self._shards = shards
        self._watches: dict[int, Watch] = {}  # the last, by job key

    def read(self, saved: Saved) -> Work:
        """A job went on saving scores until its next watch was due, so its draws were watched that long."""
        saved_until_s, lengths = dict[int, float](), list[float]()

        def note(index: int) -> None:
            checkpoint = checkpoints.decode(saved.checkpoints[index][1])
            last = self._watches.get(key := checkpoint.job_key, NO_WATCH)
            if checkpoint.watch and checkpoint.watch.until_s > last.until_s:
                self._watches[key] = checkpoint.watch
            counted = {one.rollout: one for one in saved.rollouts.get(index, ())}
            for each in checkpoint.attempts:
                rollout, start_s = accounting.last_start(counted, each)
                if rollout > max(each.first, each.passed_to):
                    saved_until_s[key] = max(saved_until_s.get(key, 0), start_s)
                    lengths.append(counted[rollout - 1].seconds or 0)

        yield from each_in_slices([*saved.checkpoints], note, DECODE_WEIGHT + self._shards.rollouts)
        due_s = allowed_error_s(sum(lengths) / max(len(lengths), 1))
        for key, watch in self._watches.items():
            until_s = min(max(saved_until_s.get(key, 0), watch.until_s), watch.until_s + due_s)
            self._watches[key] = replace(watch, until_s=until_s)

    def left_by(self, shard: OpenShard, attempts: Sequence[Listed], job_key: int) -> Iterator[LostDraw]:
        """Of the copies of a rollout, the oldest is its first draw, and the others have no say."""
        saves_singly, firsts = self._shards.saves_singly, dict[int, tuple[float, int]]()
        for listed in attempts:
            until_s = self._watches.get(job_key, NO_WATCH).of_attempt(shard.index, listed)
            rollout, start_s = accounting.last_start(shard.counted, listed)
            unseen = accounting.unseen(shard, listed, saves_singly)
            is_timed = listed.is_live and saves_singly and not (listed.may_be_batch and unseen[1:])
            if is_timed and until_s > -math.inf and rollout in unseen:
                own = max(until_s - start_s, MIN_AGE_S), listed.number
                firsts[rollout] = max(own, firsts.get(rollout, own))
        for listed in attempts:
            yield from listed.lost
        for listed in attempts:
            for loss in accounting.left_by(shard, listed, saves_singly)[len(listed.lost) :]:
                if not (first := firsts.get(loss.rollout)):
                    yield loss
                elif first[1] == listed.number:
                    yield replace(loss, age_s=first[0], cut_short=True)
