"""Where each of a job's shards stands: in the deck, open, spent (given up), or done.

Every change of an attempt's state goes through `Shards.move`.
"""

import heapq
from collections import OrderedDict, defaultdict
from collections.abc import Container, Mapping, Sequence
from functools import cached_property

import numpy as np
from msgspec.structs import replace

from clippool.model.censoring import Redos
from clippool.model.provenance import EVERY_ROLLOUT, LossCause
from clippool.model.rollouts import ReportedRollout
from clippool.model.spec import Spec
from clippool.scheduler.jobs import accounting
from clippool.scheduler.jobs.attempts import LIVE, OPEN_END, Attempt, Ending, Event
from clippool.scheduler.jobs.checkpoints import Checkpointer
from clippool.scheduler.jobs.deck import Deck
from clippool.scheduler.jobs.draws import OpenShard, without
from clippool.scheduler.messages import FIRST_TRIAL, LEASE_S, Busy, Mail, Profile, Stopping
from clippool.wire.work import DEFAULT_CLEANUP_S

ATTEMPTS_PER_REDO = 1_000  # a redone shard's numbers start so far on, since its last ones are forgotten


class Shards:
    """Attempts may be taken up while the job is being loaded, but nothing is dealt or decided then."""

    def __init__(self, spec: Spec, mail: list[Mail], checkpoints: Checkpointer) -> None:
        self.saves_singly = False  # each counted rollout, as it comes. If not, each shard once it is decided
        self.is_loaded = False
        self.to_revisit: set[int] = set()  # the shards that may have become decided while it was not
        self.of_worker = defaultdict[str, dict[OpenShard, None]](
            dict
        )  # the open and spent shards that it ran
        self.deck: Deck | None = None
        self.open: dict[int, OpenShard] = {}
        self.spent: dict[int, OpenShard] = {}
        self.done: set[int] = set()
        self.wanting: dict[int, OpenShard] = {}  # the open shards that want another attempt, oldest first
        self.touched: dict[int, OpenShard] = {}  # those that may have become decided
        self.void_before: dict[int, int] = {}  # by shard: a generation
        self.redone_in: Mapping[int, int] = {}  # likewise: that of the last redo that voided any of it
        self.redos = Redos()
        self.partial: Mapping[int, Sequence[ReportedRollout]] = {}  # by incomplete shard, as last read
        self.live: OrderedDict[Attempt, OpenShard] = OrderedDict()  # the longest silent first
        self.stopped: dict[tuple[int, int], int] = {}  # `begun`, by shard and attempt, until its last news
        self.stopping: dict[
            int, dict[int, Profile]
        ] = {}  # by shard and attempt: the workers that it waits for
        self.rollouts = spec.most_rollouts or 1  # of one shard
        self._gap_rollouts = self._first_generation = 0
        self._redone_earlier: Sequence[Container[int]] = ()
        self._spec, self._mail, self._runs_once = spec, mail, spec.policy.kind == "none"
        self._checkpoints, checkpoints.running = checkpoints, self.live.values()
        self._retries: list[tuple[float, int, int]] = []  # when, shard, rollout

    @cached_property
    def group_of(self) -> Sequence[int]:
        return self._spec.group_index().tolist() if self._spec.groups else bytes(self._spec.shards)

    @property
    def undealt(self) -> int:
        return self.deck.size if self.deck else 0

    @property
    def waiting_rollouts(self) -> int:
        return self.undealt * self.rollouts + self._gap_rollouts

    @property
    def deal_to(self) -> int:
        return self.deck.deal_to if self.deck else self._spec.shards

    @property
    def is_last_wave(self) -> bool:
        """Until then a laggard holds nothing up, and may finish at no extra cost."""
        return self.undealt <= len(self.live)

    @property
    def is_settled(self) -> bool:
        return self.is_loaded and not (self.open or self.undealt)

    def get(self, index: int) -> OpenShard | None:
        return self.open.get(index) or self.spent.get(index)

    def opened(self, index: int) -> OpenShard:
        if not (shard := self.get(index)):
            most = self._spec.most_rollouts or OPEN_END
            shard = OpenShard(index, self.group_of[index], most, most)
            self._outlast_earlier_redos(shard)
            pending = []
            for saved in self.partial.get(index, ()):
                if saved.is_pending:
                    pending += [replace(each, rollout=saved.rollout) for each in saved.lost or ()]
                else:
                    self.recall(shard, saved)
            shard.carry(pending)
            self.open[index] = shard
            if self.deck:
                self.deck.remove(index)
        return shard

    def _last_redo(self, index: int) -> int:
        return max(self.redone_in.get(index, 0), self.void_before.get(index, 0))

    def has_lost_a_worker(self, index: int) -> bool:
        """Whether the last redo that voided any of this shard named a worker, and not the shard."""
        return self.redone_in.get(index, 0) > self.redos.named_in.get(index, 0)

    def note_earlier_redos(self, generation: int, redone: Sequence[Container[int]]) -> None:
        """The job had so many before this scheduler read it, and they made these shards void as a whole."""
        self._first_generation, self._redone_earlier = generation, redone
        for shard in self.open.values():
            self._outlast_earlier_redos(shard)

    def _outlast_earlier_redos(self, shard: OpenShard) -> None:
        """A worker's redo leaves the others' attempts valid, so their copies of its rollouts may count."""
        first_attempt = self._last_redo(shard.index) * ATTEMPTS_PER_REDO % (FIRST_TRIAL // 2)
        shard.next_attempt = max(shard.next_attempt, first_attempt)
        if self._first_generation and not any(shard.index in each for each in self._redone_earlier):
            shard.least_generation = self._first_generation

    def recall(self, shard: OpenShard, saved: ReportedRollout) -> None:
        shard.recall(saved, len(self._spec.metrics or ()))
        self.of_worker[shard.recalled[-1].worker.id][shard] = None

    def adopt(self, shard: OpenShard, attempt: Attempt) -> None:
        """Add a finished attempt whose draws are not saved."""
        attempt.is_recalled, shard.attempts[attempt.id] = False, attempt
        shard.next_attempt = max(shard.next_attempt, attempt.number + 1)
        self.of_worker[attempt.worker.id][shard] = None
        shard.take(attempt)

    def start(self, shard: OpenShard, attempt: Attempt) -> None:
        shard.attempts[attempt.id] = attempt
        self.of_worker[attempt.worker.id][shard] = None
        shard.next_attempt = max(shard.next_attempt, attempt.number + 1)
        self._set_live(shard, attempt, True)
        if not attempt.listed:
            self._checkpoints.note_change(shard)

    def move(self, shard: OpenShard, attempt: Attempt, event: Event) -> None:
        was_live = attempt.state in LIVE
        attempt.apply(event)
        if not (was_live and event in ("hear", "finish")):  # its checkpoint allows for any progress
            self._checkpoints.note_change(shard)
        if event == "stop":
            self.stopped[shard.index, attempt.number] = attempt.begun
        if was_live != (attempt.state in LIVE):
            self._set_live(shard, attempt, not was_live)
            self.account(shard, attempt)
        elif was_live:
            self.live.move_to_end(attempt)
            if attempt.lost:  # as an earlier host listed it. Its worker knows better
                self.account(shard, attempt)

    def _set_live(self, shard: OpenShard, attempt: Attempt, is_live: bool) -> None:
        if is_live:
            shard.live.append(attempt)
            self.live[attempt] = shard
        else:
            shard.live.remove(attempt)
            del self.live[attempt]
        self._mail.append(Busy(attempt.worker.id, 1 if is_live else -1))
        self.touched[shard.index] = shard
        if is_live:
            self._set_gaps(shard, without(shard.gaps, attempt.first, attempt.end))
        elif attempt.record or attempt.steps < min(attempt.end, shard.most):
            shard.has_stale_gaps = True

    def account(self, shard: OpenShard, attempt: Attempt) -> None:
        """After any change to what is known of how the attempt ended, or of what it was granted."""
        if attempt.state == "void":
            return
        was_lost, attempt.lost = attempt.lost, accounting.lost_draws(shard, attempt, self.saves_singly)
        if attempt.lost:
            shard.losers[attempt] = None
        if attempt.lost.draws != was_lost.draws:
            self._checkpoints.note_change(shard)

    def stop(self, attempt: Attempt, cause: LossCause | None, now: float, age_s: float | None = None) -> None:
        """Stop a live attempt. Under `none`, its rollouts wait until its worker has heard and cleaned up."""
        shard = self.live[attempt]
        if cause and not attempt.listed:  # or else nothing is known of what it runs
            attempt.ending = Ending(cause, attempt.age_at(now) if age_s is None else age_s)
        self.move(shard, attempt, "stop")
        if self._runs_once:
            self.delay(shard, EVERY_ROLLOUT, now + LEASE_S + (self._spec.cleanup_s or DEFAULT_CLEANUP_S))
            self.stopping.setdefault(shard.index, {})[attempt.number] = attempt.worker
            self._mail.append(Stopping(attempt.worker.id))

    def note_stopped(self, index: int, number: int) -> None:
        """This attempt has cleaned up, or its worker is lost."""
        if (awaited := self.stopping.get(index, {})).pop(number, None) and not awaited:
            del self.stopping[index]
            if (shard := self.get(index)) and EVERY_ROLLOUT in shard.retry_at:
                del shard.retry_at[EVERY_ROLLOUT]
                self.touch(shard)

    def delay(self, shard: OpenShard, rollout: int, until: float) -> None:
        shard.retry_at[rollout] = until = max(until, shard.retry_at.get(rollout, until))
        heapq.heappush(self._retries, (until, shard.index, rollout))

    def release_retries(self, now: float) -> None:
        while self._retries and self._retries[0][0] <= now:
            at, index, rollout = heapq.heappop(self._retries)
            if (shard := self.get(index)) and shard.retry_at.get(rollout) == at:
                del shard.retry_at[rollout]
                if rollout == EVERY_ROLLOUT:
                    self.stopping.pop(index, None)
                self.touch(shard)

    def touch(self, shard: OpenShard) -> None:
        self.touched[shard.index], shard.has_stale_gaps = shard, True

    def note_change(self, shard: OpenShard) -> None:
        """As `touch`, for a change that its checkpoint must show."""
        self._checkpoints.note_change(shard)
        self.touch(shard)

    def file(self, shard: OpenShard) -> None:
        """Work out what an undecided shard needs, after any change to it."""
        index, is_given_up = shard.index, EVERY_ROLLOUT in shard.given_up
        if shard.has_stale_gaps:
            self._set_gaps(shard, shard.find_gaps())
            shard.has_stale_gaps = False
        if is_given_up or not shard.live:
            shard.wanted_copies.clear()
        if shard.gaps or shard.wanted_copies:
            self.wanting[index] = shard
        else:
            self.wanting.pop(index, None)
        here, other = (self.spent, self.open) if is_given_up and not shard.live else (self.open, self.spent)
        here[index] = shard
        other.pop(index, None)

    def _set_gaps(self, shard: OpenShard, gaps: list[tuple[int, int]]) -> None:
        for sign, ranges in (-1, shard.gaps), (1, gaps):
            for first, end in ranges:
                self._gap_rollouts += sign * min(end - first, self.rollouts)
        shard.gaps = gaps

    def finish(self, index: int) -> None:
        self.done.add(index)
        if shard := self.get(index):
            for attempt in list(shard.live):
                self.move(shard, attempt, "stop")
            self._set_gaps(shard, [])
            for attempt in *shard.attempts.values(), *shard.recalled:
                self.of_worker[attempt.worker.id].pop(shard, None)
            for shards in self.open, self.spent, self.wanting, self.touched, self.stopping:
                shards.pop(index, None)
        elif self.deck:
            self.deck.remove(index)

    def undo(self, indexes: Sequence[int]) -> None:
        self.done.difference_update(indexes)
        if self.deck:
            self.deck.put_back(indexes)

    def reopen(self, shard: OpenShard) -> None:
        """Take back a shard whose report was never saved."""
        self.done.discard(shard.index)
        self.open[shard.index], shard.is_saved_whole = shard, False
        for attempt in *shard.attempts.values(), *shard.recalled:
            self.of_worker[attempt.worker.id][shard] = None
        self.touch(shard)

    def reconcile(self, done: set[int], generation: int) -> list[int]:
        """Exactly these shards are complete. Returns the others that were, and so have been redone."""
        for index in done - self.done:
            self.finish(index)
        voided = sorted(self.done - done)
        self.void_before.update(dict.fromkeys(voided, generation))
        self.undo(voided)
        if not self.deck:
            undealt = np.ones(self._spec.shards, bool)
            undealt[[*done, *self.open, *self.spent]] = False
            self.deck = Deck(self._spec, undealt)
        return voided

    def retry_spent(self) -> None:
        """They get new tries, and keep their scores and their lost draws."""
        for shard in self.spent.values():
            shard.strikes, shard.died_on, shard.given_up, shard.retry_at = [], [], set(), {}
            self.touch(shard)

    def validate(self) -> None:
        """Raises if an invariant is broken. Tests call it after every event."""
        shards = [*self.open.values(), *self.spent.values()]
        attempts = [(attempt, shard) for shard in shards for attempt in shard.attempts.values()]
        live = {attempt: shard for attempt, shard in attempts if attempt.state in LIVE}
        placed = [*self.open, *self.spent, *self.done]
        current = [each for at, each in self.open.items() if self.is_loaded and at not in self.to_revisit]
        invariants = {
            "each shard is in one place": len(placed) == len(set(placed))
            and (not self.deck or len(placed) + self.deck.total == self._spec.shards),
            "the lists of live attempts agree with their states": live == dict(self.live)
            and live == {attempt: shard for shard in self.open.values() for attempt in shard.live},
            "an attempt keeps to its range": all(a.first <= a.steps <= a.end for a, _ in attempts),
            "a live attempt has lost only what its checkpoint lists": all(
                a.lost.draws == (a.listed.lost if a.listed else ()) for a in live
            ),
            "an ended attempt lists each draw that it was granted and has not denied": all(
                a.lost.of(at) or at in shard.counted
                for a, shard in attempts
                if a.state not in LIVE and a.state != "void" and not a.record
                for at in range(a.steps, min(a.granted_to, a.denied_from, shard.size, self.rollouts))
            ),
            "no decided shard stays open": not any(shard.is_decided for shard in current),
            "a counted rollout keeps its draw": all(
                shard.counted.keys() == shard.earliest.keys() - shard.uncounted for shard in shards
            ),
            "every rollout that nobody holds is on offer": all(
                shard.gaps == shard.find_gaps() and (not shard.gaps or shard.index in self.wanting)
                for shard in shards
            ),
            "every open shard can go on": all(
                s.live or s.gaps or s.retry_at or s.awaits_redo for s in current
            ),
        }
        if broken := [name for name, holds in invariants.items() if not holds]:
            raise AssertionError(f"broken invariants: {broken}")
