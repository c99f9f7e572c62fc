"""Which of an attempt's rollouts have started, decided where the team's code runs. It does no I/O.

One object both starts the next rollout and gives up the tail, so the two cannot race.
"""

from copy import copy
from random import Random

from clippool.model.errors import Invalid
from clippool.wire.work import Draw, Record
from clippool.worker.commands import Form, Outcome, Progress, Start, end_of, reach_of
from clippool.worker.scoring import Scores, record_of
from clippool.worker.seeds import MAX_ROLLOUTS


class Cursor:
    """A rollout function starts at the attempt's first rollout. A shard function starts at the shard's.

    A generator is *in step* while it reads one seed, and yields its score before it reads the next. The
    rollouts of any other shard function all count as started.
    """

    def __init__(self, start: Start, form: Form, now: float) -> None:
        self._id, self._given, self._form = start.id, start.assignment, form
        self.position = self._given.first if form == "rollout" else 0  # of the next score
        self._end, self._reach = end_of(self._given), reach_of(self._given)
        self._is_lazy = self._tells_draws = form == "rollout"
        self._is_in_step, self._has_too_many = True, False
        self._seeds_read, self._is_setting_up = 0, False
        self._began_at = self._since = now
        self._scores: list[Scores] = []
        # The last draw waits for the function's end. Else the shard would be saved, and the attempt stopped,
        # while the code after the last `yield` runs.
        self._last: Draw | None = None
        self._if_cut_short: Progress | None = None  # while a rollout that has its score cleans up

    @property
    def is_done(self) -> bool:
        """Whether to ask the function for no more. One that has the shard's last rollout ends by itself."""
        if self._has_too_many:
            return True
        return self.position >= self._end and (self._form == "rollout" or self._end < self._given.rollouts)

    @property
    def is_waiting(self) -> bool:
        """Whether the next rollout must not start until it is cleared."""
        return self._reach <= self.position < self._end and self._started is not None

    @property
    def _started(self) -> int | None:
        if self._form == "rollout" or (self._is_lazy and self._is_in_step and self._seeds_read):
            return min(self.position + 1, self._end, self._reach)
        return None

    def progress(self, draw: Draw | None = None, outcome: Outcome | None = None) -> Progress:
        steps = self.position - (self._last is not None) if self._is_lazy else min(self.position, 1)
        progress = Progress(self._id, steps, self._started, self._end, draw, outcome)
        progress.is_between, progress.if_cut_short = self._is_setting_up, self._if_cut_short
        if self._form == "shard":
            progress.is_between |= self._started is not None and self._seeds_read == self.position
            if self._last and (self._given.rollouts > 1 or self._given.is_single):
                ended = Outcome(self._record())
                progress.if_cut_short = Progress(
                    self._id, self.position, self._started, self._end, self._last, ended
                )
        return progress

    def note_generator(self) -> None:
        """The shard function gives its scores one at a time."""
        self._is_lazy = True

    def note_read(self, seeds: int, now: float) -> Progress | None:
        """The shard function has read as far as this many seeds. Its set-up is no part of a draw."""
        if seeds <= self._seeds_read:
            return None
        before, self._seeds_read = self._started, seeds
        self._is_in_step &= seeds <= self.position + 1
        if before is None:
            if self._started is None:
                return None
            self._since = now
        return self.progress()

    def note_set_up(self, is_on: bool) -> Progress | None:
        """Whether the function is at work on something that comes before its rollout."""
        was_on, self._is_setting_up = self._is_setting_up, is_on
        return self.progress() if is_on != was_on else None

    def note_scores(self, scores: Scores, now: float, uri: str) -> Progress:
        """A rollout function will return these once it has cleaned up. They stand if it never does."""
        ended = copy(self)
        ended._scores, ended._end = [*self._scores], self.position + 1
        ended.add(scores, now, uri)
        self._if_cut_short = ended.finish()
        return self.progress()

    def add(self, scores: Scores, now: float, uri: str = "") -> Progress | None:
        """Take the next rollout's scores. Unless `is_done` or `is_waiting`, that starts the one after it."""
        if self.position >= MAX_ROLLOUTS:
            raise Invalid(f"a shard may have at most {MAX_ROLLOUTS:,} scores")
        if self._given.needs_draws and self._tells_draws and self.position == self._given.rollouts:
            self._has_too_many = True
            return None
        draw = Draw(self.position, round(now - self._since, 6), scores, uri)
        self._scores.append(scores)
        self.position, self._since = self.position + 1, now
        self._is_setting_up, self._if_cut_short = False, None
        self._is_in_step &= self._seeds_read == self.position
        if self._form == "shard" and self.position == 1:
            is_whole = self._given.first == 0 and self._end == self._given.rollouts
            self._tells_draws = self._is_lazy and (self._is_in_step or not is_whole)
        if self.position > self._given.rollouts:
            self._tells_draws, self._last = False, None
        counts = self._tells_draws and draw.rollout >= self._given.first
        if counts and self.position == self._end:
            self._last = draw
            return self.progress() if self._form == "shard" else None
        return self.progress(draw if counts else None) if self._is_lazy else None

    def clear(self, reach: int, now: float) -> Progress | None:
        """The time that it waited is no part of the next draw."""
        was_waiting, self._reach = self.is_waiting, max(self._reach, reach)
        if not was_waiting or self.is_waiting:
            return None
        self._since = now
        return self.progress()

    def trim(self, end: int) -> Progress:
        if (started := self._started) is not None:
            self._end = min(self._end, max(end, started, self._given.first))
        return self.progress()

    def finish(self) -> Progress:
        """The function has ended, or `is_done`. Raises `Invalid` if it gave nothing to report."""
        record = self._record()
        if not (record or self._tells_draws):
            raise Invalid(f"none of the shard's {len(self._scores)} rollouts gave a score")
        if self._given.needs_draws and not self._tells_draws:
            return self._as_batch()
        last, self._last = self._last, None
        return self.progress(last, Outcome(record, is_one_draw=not self._tells_draws))

    def _record(self) -> Record | None:
        is_whole = self._given.first == 0 and self._end == self._given.rollouts
        return record_of(self._scores, self._given.metrics) if is_whole or not self._tells_draws else None

    def _as_batch(self) -> Progress:
        """Deal the scores to the rollouts at random, since only those of the unsaved rollouts will count.

        Their own order would not do. In the order of finishing, the last are the slow outcomes.
        """
        given, scores = self._given, self._scores
        Random(f"{given.seed} {given.shard}").shuffle(scores)
        seconds = round((self._since - self._began_at) / len(scores), 6)
        batch = tuple(Draw(at, seconds, each) for at, each in enumerate(scores[: self._end]))
        return Progress(self._id, len(batch), None, self._end, None, Outcome(is_one_draw=True, batch=batch))
