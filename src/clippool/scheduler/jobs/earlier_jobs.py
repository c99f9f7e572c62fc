"""The draws that were running when a `from_job` was closed, and what their ages say."""

from collections import defaultdict
from collections.abc import Iterable, Sequence

from clippool.model.provenance import LostDraw, unpack_seconds
from clippool.scheduler.jobs import accounting, checkpoints
from clippool.scheduler.jobs.attempts import Listed
from clippool.scheduler.jobs.draws import OpenShard
from clippool.scheduler.jobs.saved import Saved
from clippool.scheduler.jobs.shards import Shards
from clippool.scheduler.jobs.slices import Work, each_in_slices
from clippool.scheduler.jobs.watching import NO_WATCH, Watch

HUNG = 2  # times the longest finished draw of its group
SAMPLED_DRAWS = 50_000
DECODE_WEIGHT = 10  # of a checkpoint in a slice


class EarlierJobs:
    def __init__(self, shards: Shards) -> None:
        self._shards = shards
        self._watches: dict[int, Watch] = {}  # the last, by job key
        self._longest_s = defaultdict[int, float](float)  # by group

    def read(self, saved: Saved) -> Work:
        yield from each_in_slices([*saved.checkpoints.values()], self._note_watch, DECODE_WEIGHT)
        if not self._watches:
            return
        rollouts, partial = self._shards.rollouts, sorted(saved.rollouts)
        step = max((len(saved.shards) + len(partial)) * rollouts // SAMPLED_DRAWS, 1)

        def note_complete(at: int) -> None:
            if not isinstance(source := saved.sources[at], str) and source.scores:
                self._note_lengths(saved.shards[at], unpack_seconds(source.seconds))

        def note_partial(index: int) -> None:
            self._note_lengths(index, (one.seconds for one in saved.rollouts[index]))

        yield from each_in_slices(range(0, len(saved.shards), step), note_complete, rollouts)
        yield from each_in_slices(partial[::step], note_partial, rollouts)

    def _note_watch(self, versioned: tuple[int, bytes]) -> None:
        checkpoint = checkpoints.decode(versioned[1])
        last = self._watches.get(checkpoint.job_key, NO_WATCH)
        if checkpoint.watch and checkpoint.watch.until_s > last.until_s:
            self._watches[checkpoint.job_key] = checkpoint.watch

    def _note_lengths(self, index: int, seconds: Iterable[float | None]) -> None:
        group = self._shards.group_of[index]
        self._longest_s[group] = max([self._longest_s[group], *filter(None, seconds)])

    def left_by(self, shard: OpenShard, listed: Listed, job_key: int) -> Sequence[LostDraw]:
        """A draw that is far older than all that finished may be hung, which says nothing of its outcome."""
        until_s = self._watches.get(job_key, NO_WATCH).of((listed.worker, listed.run_id))
        age_s = accounting.age_of_unseen(shard, listed, self._shards.saves_singly, until_s)
        is_hung = age_s > HUNG * self._longest_s[shard.group]
        return accounting.left_by(shard, listed, self._shards.saves_singly, 0 if is_hung else age_s)
