"""A batch of clients' reports on its way to their replicas, and the tally of those replicas' votes.

Rows go again after a replica has said "not now", or a link has broken. Silence alone is given long, since a
busy peer that got everything twice would be the busier.
"""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from itertools import accumulate, chain, compress

import numpy as np
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.report import Refusal, RefusalCode, why_invalid
from clippool.model.rows import Rows, are_valid, report_dtype
from clippool.model.spec import key_of
from clippool.protocol.health import PeerHealth, has_lost_quorum
from clippool.protocol.messages import Ack, Append, Doubt, Forward, Vote
from clippool.protocol.partitions import PARTITION_SHIFT, PartitionMap, majority
from clippool.protocol.timing import CALL_TIMEOUT_S, FAILURE_TIMEOUT_S, TAKEOVER_S

Places = NDArray[np.int64]  # of rows in their batch

REFUSALS: dict[int, RefusalCode] = {
    Vote.UNKNOWN: "unknown_job",
    Vote.LATE: "closed",
    Vote.AHEAD: "invalid",
    Vote.VOID: "void",
    Vote.INVALID: "invalid",
    Vote.NOT_ASSIGNED: "not_assigned",
}
VOTES = {code: vote for vote, code in REFUSALS.items()}
DOUBT_FROM_TRY = 3
RELAY_SILENT_S = 2 * FAILURE_TIMEOUT_S


class Routes:
    """The distinct replica sets of one map, whatever the order of their slots.

    With `relays`, a partition's rows go to the one reducer that is named there for its first slot.
    """

    def __init__(self, partition_map: PartitionMap, relays: Mapping[str, str] | None = None) -> None:
        self.version, self.are_relayed = partition_map.version, bool(relays)
        numbers: dict[tuple[str, ...], int] = {}
        sets = [tuple(sorted(placement.reducers)) for placement in partition_map.placements]
        if relays:
            firsts = (placement.reducers[0] for placement in partition_map.placements)
            sets = [(relays.get(first, first),) for first in firsts]
        by_placement = [numbers.setdefault(reducers, len(numbers)) for reducers in sets]
        self.sets = list(numbers)
        self._set_of_partition = np.array(by_placement, np.uint16)[partition_map.index]
        self._edges = np.arange(len(self.sets) + 1, dtype=np.uint16)

    def split(self, keys: NDArray[np.uint64]) -> tuple[Places, list[int]]:
        """The order that brings each set's rows together, and where each set's begin in it."""
        numbers = self._set_of_partition.take((keys >> PARTITION_SHIFT).view(np.int64))
        order = numbers.argsort(kind="stable")
        return order, numbers.take(order).searchsorted(self._edges).tolist()


class Part:
    """The rows of one try that go to one replica set."""

    __slots__ = ("acks", "awaited", "clean_acks", "exceptions", "places", "quorum", "reducers", "sent_at")

    def __init__(self, reducers: tuple[str, ...], places: Places, now: float) -> None:
        self.reducers, self.quorum, self.places, self.sent_at = reducers, majority(len(reducers)), places, now
        self.awaited = list(reducers)
        self.acks = self.clean_acks = 0
        self.exceptions: dict[int, list[tuple[int, str]]] = {}  # by row: the votes other than SAVED

    def verdict(self, row: int) -> tuple[int, str] | None:
        """None until a quorum agrees, or one replica knows for sure."""
        exceptions = self.exceptions[row]
        if self.acks - len(exceptions) >= self.quorum:
            return Vote.SAVED, ""
        if (strongest := max(exceptions))[0] > Vote.RETRY:
            return strongest
        votes = [vote for vote, _ in exceptions if vote != Vote.RETRY]
        return next((one for one in exceptions if votes.count(one[0]) >= self.quorum), None)

    def is_stuck(self, health: PeerHealth) -> bool:
        """Whether a replica has said no, and the answers still expected will not settle every row."""
        expected = sum(map(health.is_live, self.awaited))
        has_no = bool(self.exceptions) or self.acks + len(self.awaited) < len(self.reducers)
        return has_no and (not expected or self.acks + expected < self.quorum)


class RelayedPart(Part):
    """The rows that go to one relay. What it does not settle goes straight to the replicas."""

    __slots__ = ()

    def is_overdue(self, health: PeerHealth, now: float) -> bool:
        (relay,), waited_s = self.reducers, now - self.sent_at
        lag_s = health.lag_s(relay)
        is_silent = min(waited_s, health.unheard_s(relay)) > RELAY_SILENT_S + 2 * lag_s
        return is_silent or waited_s > CALL_TIMEOUT_S + 8 * lag_s


class Batch:
    """Requests with the same metrics, all assigned or all not. A request is known by its number here.

    `names` has each request's worker, unless `name_counts` says how many rows in turn have each name.
    `teams` has the key of each name's `Caller.team`, or 0.
    """

    def __init__(
        self,
        metrics: tuple[str, ...],
        assigned: bool,
        chunks: list[bytes],
        names: list[str],
        stamp: int,
        now: float,
        name_counts: Sequence[int] = (),
        teams: Sequence[int] = (),
    ) -> None:
        self._metrics, self._assigned, self._names, self._stamp = metrics, assigned, names, stamp
        self.started_at, self.tries = now, 0
        self.awaited: set[str] = set()  # kept by the sender, for its flow control
        dtype = report_dtype(len(metrics) or 1)
        self._bytes = b"".join(chunks)
        self.rows = np.frombuffer(self._bytes, dtype)
        counts = [len(chunk) // dtype.itemsize for chunk in chunks]
        self._ends, self._numbers = list(accumulate(counts)), np.arange(len(counts)).repeat(counts)
        keys = [key_of(name) if name else 0 for name in names]
        self._name_numbers = np.arange(len(names)).repeat(name_counts) if name_counts else self._numbers
        self._workers = np.array(keys, np.uint64).take(self._name_numbers)
        self._teams = np.array(teams, np.uint64) if any(teams) else None
        self._refused: dict[int, list[Refusal]] = {}
        self.conflicting: dict[int, set[int]] = {}  # by request: the indexes of its rows
        self._unanswered: Sequence[int] = range(len(chunks))
        self._parts: dict[Part, None] = {}  # those that wait for votes
        self._settled_parts = self._answered_parts = 0
        valid = _are_well_formed(self.rows, metrics)
        self.unsent: list[Places] = [valid.nonzero()[0]]
        if len(self.unsent[0]) < len(valid):
            for place in (~valid).nonzero()[0].tolist():
                self._refuse(place, "invalid", _why_malformed(self.rows[place], metrics))

    def _request_of(self, place: int) -> tuple[int, int]:
        """The number of a row's request, and its index there."""
        number = bisect_right(self._ends, place)
        return number, place - (self._ends[number - 1] if number else 0)

    def _refuse(self, place: int, code: RefusalCode, detail: str) -> None:
        number, index = self._request_of(place)
        self._refused.setdefault(number, []).append(Refusal(index, code, detail))

    def frames(
        self, routes: Routes, now: float, is_trickle: bool = False
    ) -> Iterator[tuple[str, list[Part], Append | Forward]]:
        """Route the unsent rows. Each reducer gets one frame, with its parts in turn."""
        places = self.unsent[0] if len(self.unsent) == 1 else np.sort(np.concatenate(self.unsent))
        self.unsent, self.tries = [], self.tries + 1
        if routes.are_relayed:
            yield from self._forwards(routes, places, now)
            return
        cuts, rows, workers = [0, len(places)], self._bytes, self._workers
        if len(routes.sets) > 1:
            order, cuts = routes.split(self.rows["job"].take(places))
            places = places.take(order)
        if len(routes.sets) > 1 or len(places) < len(self.rows):
            rows, workers = self.rows.take(places).tobytes(), workers.take(places)
        keys, size = workers.tobytes(), self.rows.itemsize
        teams = b"" if self._teams is None else self._teams.take(self._name_numbers.take(places)).tobytes()
        # Every frame may name all of the batch's workers, unless that would outweigh its rows.
        is_thin = len(self._names) * len(routes.sets) > 4 * len(places)
        named = (
            list(map(self._names.__getitem__, self._name_numbers.take(places).tolist())) if is_thin else []
        )
        shares: dict[str, list[tuple[Part, bytes, bytes, bytes, list[str]]]] = defaultdict(list)
        for reducers, start, end in zip(routes.sets, cuts, cuts[1:], strict=False):
            if start < end:
                self._parts[part := Part(reducers, places[start:end], now)] = None
                words = slice(start * 8, end * 8)
                share = part, rows[start * size : end * size], keys[words], teams[words], named[start:end]
                for reducer in reducers:
                    shares[reducer].append(share)
        for reducer, some in shares.items():
            parts, row_runs, key_runs, team_runs, name_runs = zip(*some, strict=True)
            names = list(dict.fromkeys(chain(*name_runs))) if is_thin else self._names
            head = routes.version, self._stamp, self._metrics, self._assigned
            yield (
                reducer,
                list(parts),
                Append(*head, b"".join(row_runs), b"".join(key_runs), names, is_trickle, b"".join(team_runs)),
            )

    def _forwards(
        self, routes: Routes, places: Places, now: float
    ) -> Iterator[tuple[str, list[Part], Forward]]:
        order, cuts = routes.split(self.rows["job"].take(places))
        places = places.take(order)
        rows, size, numbers = (
            self.rows.take(places).tobytes(),
            self.rows.itemsize,
            self._name_numbers.take(places),
        )
        for relay, start, end in zip(routes.sets, cuts, cuts[1:], strict=False):
            if start < end:
                self._parts[part := RelayedPart(relay, places[start:end], now)] = None
                counts = np.bincount(numbers[start:end]).tolist()
                workers = list(compress(self._names, counts)), list(filter(None, counts))
                teams = [] if self._teams is None else list(compress(self._teams.tolist(), counts))
                yield (
                    relay[0],
                    [part],
                    Forward(self._metrics, self._assigned, rows[start * size : end * size], *workers, teams),
                )

    def on_answer(self, reducer: str, parts: list[Part], answer: object, health: PeerHealth) -> bool:
        """Count one reducer's answer to its frame. True if some rows are now stuck."""
        at, offset, is_stuck = 0, 0, False
        if isinstance(answer, Ack) and answer.conflicting:
            places = np.concatenate([part.places for part in parts]).take(answer.conflicting)
            for number, index in map(self._request_of, places.tolist()):
                self.conflicting.setdefault(number, set()).add(index)
        for part in parts:
            end = offset + len(part.places)
            part.awaited.remove(reducer)
            if isinstance(answer, Ack):
                first, at = at, bisect_right(answer.rows, end - 1, at)
                part.acks += 1
                part.clean_acks += first == at
                for one in range(first, at) if part in self._parts else ():
                    vote = answer.votes[one], answer.details[one]
                    part.exceptions.setdefault(answer.rows[one] - offset, []).append(vote)
            offset = end
            if part.clean_acks >= part.quorum:
                self._settled_parts += part in self._parts
                self._parts.pop(part, None)
            elif part in self._parts:
                if part.acks >= part.quorum and all(map(part.verdict, part.exceptions)):
                    self._conclude(part)
                elif part.exceptions or not isinstance(answer, Ack):
                    is_stuck |= part.is_stuck(health)
        return is_stuck

    def _conclude(self, part: Part) -> Places:
        """Gives the rows that have no verdict."""
        del self._parts[part]
        self._settled_parts += 1
        if part.acks < part.quorum:
            return part.places
        unsettled = []
        for row in sorted(part.exceptions):  # `frames` takes places to be ascending
            if not (verdict := part.verdict(row)):
                unsettled.append(row)
            elif code := REFUSALS.get(verdict[0]):
                self._refuse(part.places.item(row), code, verdict[1])
        return part.places[unsettled]

    def review(self, health: PeerHealth, now: float) -> list[tuple[str, Doubt]]:
        """Make the rows that are stuck `unsent` again, or give them up."""
        doubts = []
        for part in list(self._parts):
            if isinstance(part, RelayedPart):
                if part.is_stuck(health) or part.is_overdue(health, now):
                    self.unsent += filter(len, [self._conclude(part)])
                continue
            lag_s = max(map(health.lag_s, part.reducers))
            is_hopeless = has_lost_quorum(health, part.reducers)
            if is_hopeless or part.is_stuck(health) or now - part.sent_at > 2 * TAKEOVER_S + 4 * lag_s:
                places = self._conclude(part)
                if is_hopeless or now - self.started_at > CALL_TIMEOUT_S + 8 * lag_s:
                    detail = f"fewer than {part.quorum} of its job's replicas can take it now"
                    for place in places.tolist():
                        self._refuse(place, "unavailable", detail)
                elif len(places):
                    self.unsent.append(places)
                    if part.exceptions and self.tries >= DOUBT_FROM_TRY:
                        doubt = Doubt(np.unique(self.rows["job"].take(places)).tolist())
                        doubts += [(reducer, doubt) for reducer in part.reducers]
        return doubts

    def hand_back(self) -> None:
        """A relay does not retry: its other rows would wait. The sender of these rows tries them itself."""
        for places in self.unsent:
            for place in places.tolist():
                self._refuse(place, "unavailable", "")
        self.unsent = []

    @property
    def is_settled(self) -> bool:
        return not self._parts and not self.unsent

    def answers(self) -> list[tuple[int, list[Refusal]]]:
        """The requests whose rows are all settled, once each, with their refusals."""
        if self._settled_parts == self._answered_parts and not self.is_settled:
            return []
        ready, self._unanswered, self._answered_parts = self._unanswered, [], self._settled_parts
        if not self.is_settled:
            places = np.concatenate([*self.unsent, *(part.places for part in self._parts)])
            waiting = set(self._numbers.take(places).tolist())
            ready, self._unanswered = [number for number in ready if number not in waiting], sorted(waiting)
        for refused in self._refused.values():
            refused.sort(key=lambda refusal: refusal.index)
        return [(number, self._refused.pop(number, [])) for number in ready]


def _are_well_formed(rows: Rows, metrics: tuple[str, ...]) -> NDArray[np.bool_]:
    """What can be told without the job. A named metric may have no score."""
    estimate, precision, n = rows["values"].T
    valid = are_valid(estimate, precision, n, -np.inf, np.inf)
    if metrics:
        valid |= (n == 0) & (np.abs(estimate) < limits.MAX_ESTIMATE) & (precision > 0)
    well_formed: NDArray[np.bool_] = rows["attempt"] <= limits.MAX_ATTEMPT
    for column in valid:
        well_formed &= column
    return well_formed


def _why_malformed(row: np.void, metrics: tuple[str, ...]) -> str:
    for name, (estimate, precision, n) in zip(metrics or [None], row["values"].tolist(), strict=True):
        if problem := why_invalid(estimate, precision, 1 if name and not n else n):
            return f"metric {name!r}: {problem}" if name else problem
    return f"attempt must be from 0 to {limits.MAX_ATTEMPT}, not {row['attempt']}"
