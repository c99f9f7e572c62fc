"""A batch of clients' reports on its way to their replicas, and the answers to its requests.

Rows are resent when a replica asks for a retry or a link breaks. After mere silence the wait is long,
since resending to a busy peer would only add to its load.
"""

from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from functools import cached_property, lru_cache, partial
from itertools import accumulate, compress, repeat
from operator import attrgetter, mul, sub

import numpy as np
from numpy.typing import NDArray

from clippool.model import limits
from clippool.model.provenance import Source, source_key
from clippool.model.report import Refusal, RefusalCode, packed
from clippool.model.rows import report_dtype
from clippool.model.text_spans import gather_text
from clippool.protocol._place import split
from clippool.protocol.ingest.memory import NO_ROOM, needs_room
from clippool.protocol.ingest.tally import Part, Places, Votes
from clippool.protocol.messages import Ack, Append, Forward, Reconcile, Vote
from clippool.protocol.placement.health import PeerHealth, has_lost_quorum
from clippool.protocol.placement.partitions import PARTITION_SHIFT, PartitionMap, Placement, majority
from clippool.protocol.reports.bulk import bulk_of
from clippool.protocol.reports.crowding import FULL, TOO_BULKY, Crowded, are_full, take_no_bulk
from clippool.protocol.reports.names import distinct
from clippool.protocol.reports.uris import spans_of, tags_of
from clippool.protocol.reports.wellformed import malformed, why_malformed
from clippool.protocol.timing import CALL_TIMEOUT_S, TAKEOVER_S, TICK_S

REFUSALS: dict[int, RefusalCode] = {
    Vote.UNKNOWN: "unknown_job",
    Vote.LATE: "closed",
    Vote.AHEAD: "invalid",
    Vote.VOID: "void",
    Vote.INVALID: "invalid",
    Vote.NOT_ASSIGNED: "not_assigned",
}
VOTES = {code: vote for vote, code in REFUSALS.items()}
RECONCILE_FROM_TRY = 3
RELAY_SILENT_S = 2 * TICK_S  # a relay in use answers every round, so its silence shows sooner
MAX_EXPLAINED = 100  # malformed reports in a batch that get their own reason; the rest get `MALFORMED`
MALFORMED = (
    "estimate must be a finite number under 1e50 in size, precision positive, n a whole number of at "
    f"least 1, and attempt at most {limits.MAX_ATTEMPT}"
)

_RETRY = int(Vote.RETRY)
_NO_PLACES: Places = np.zeros(0, np.int64)

# The recipient, the parts whose rows it has in order, and the message.
Frame = tuple[str, list[Part], Append | Forward]


class Routes:
    """The distinct replica sets of one map, whatever the order of their slots.

    With `relays`, a partition's rows go to the one reducer that is named there for its first slot.
    With `health`, a replica that says that it cannot vote yet gets no rows, if the quorum stays the same.
    """

    def __init__(
        self,
        partition_map: PartitionMap,
        relays: Mapping[str, str] | None = None,
        health: PeerHealth | None = None,
    ) -> None:
        self.version, self.are_relayed = partition_map.version, bool(relays)
        numbers: dict[tuple[str, ...], int] = {}
        voters = {one: _voters(one, some, health) for one, some in partition_map.grouped} if health else {}
        sets = [tuple(sorted(voters.get(one, one.reducers))) for one in partition_map.placements]
        if relays:
            firsts = (placement.reducers[0] for placement in partition_map.placements)
            sets = [(relays.get(first, first),) for first in firsts]
        by_placement = [numbers.setdefault(reducers, len(numbers)) for reducers in sets]
        self.sets = list(numbers)
        self.reducer_count = len({name for one in partition_map.placements for name in one.reducers})
        self._set_of_partition = np.array(by_placement, np.uint16)[partition_map.index].tobytes()

    def split(self, count: int, *columns: bytes) -> tuple[list[tuple[int, int]], Sequence[bytes]]:
        """Bring each set's rows together. The first column is the rows, and the others have a word for each.

        Gives the number of each set that has some and where they end, and the columns in that order.
        """
        if len(self.sets) == 1:
            return [(0, count)], columns
        found = split(self._set_of_partition, PARTITION_SHIFT, len(self.sets), columns[0], count, columns)
        ends = found[: -len(columns)]
        return list(zip(ends[::2], ends[1::2], strict=True)), found[-len(columns) :]


def _voters(placement: Placement, partitions: list[int], health: PeerHealth) -> Sequence[str]:
    """A replica that votes only in other partitions would turn these rows down one by one, which is slow."""
    voters = [
        name
        for name in placement.reducers
        if not health.is_live(name) or any(health.is_able(name, partition) for partition in partitions)
    ]
    return voters if len(voters) >= majority(len(voters)) == placement.quorum else placement.reducers


def _packed_key(source: Source) -> bytes:
    return source_key(source).to_bytes(8, "little")


_cached_key = lru_cache(maxsize=16_384)(_packed_key)


class Batch:
    """Requests with the same metrics, all assigned or all not. A request is known by its number here.

    `names` has each request's source, unless `name_counts` says how many rows in turn have each name.
    `teams` has the key of each name's `Caller.team`, or 0. `extra_bytes` is the sum of the sources'.
    """

    def __init__(
        self,
        metrics: tuple[str, ...],
        assigned: bool,
        chunks: list[bytes],
        names: list[Source],
        stamp: int,
        now: float,
        name_counts: Sequence[int] = (),
        teams: Sequence[int] = (),
        extra_bytes: int = 0,
        are_rollouts: bool = False,
        uris: bytes = b"",
    ) -> None:
        self._are_rollouts, self._uris = are_rollouts, uris
        self._metrics, self._assigned, self._names, self._stamp = metrics, assigned, names, stamp
        self.started_at, self.tries, self._sent_ns = now, 0, 0
        self.awaited: set[str] = set()  # kept by the sender, for its flow control
        dtype = report_dtype(len(metrics) or 1)
        self._bytes, size = b"".join(chunks), dtype.itemsize
        self.rows, self.size_bytes = (
            np.frombuffer(self._bytes, dtype),
            len(self._bytes) + extra_bytes + len(uris),
        )
        self._has_extras = extra_bytes > 0
        counts = [len(chunk) // size for chunk in chunks]
        self._ends, self._name_counts = list(accumulate(counts)), list(name_counts or counts)
        self._teams = list(teams) if any(teams) else []
        self._refused: dict[int, list[Refusal]] = {}  # by request
        self._conflicting: dict[int, set[int]] = {}
        self._unanswered: Sequence[int] = range(len(chunks))
        self._parts: dict[Part, None] = {}  # those that wait for votes
        self._has_news = False
        self.without_room: set[int] = set()  # the keys of the jobs that turned its last try away as `NO_ROOM`
        self.unsent: list[Places] = [np.arange(len(self.rows))] if self._bytes else []

    # Sending

    @cached_property
    def _keys(self) -> list[bytes]:
        return list(map(_packed_key if self._has_extras else _cached_key, self._names))

    @cached_property
    def _name_numbers(self) -> Places:
        return np.arange(len(self._names)).repeat(self._name_counts)

    @cached_property
    def _uri_spans(self) -> tuple[Places, Places]:
        return spans_of(self.rows, self._uris)

    def _uris_at(self, *runs: Places) -> bytes:
        if not self._uris or (len(runs) == 1 and len(runs[0]) == len(self.rows)):
            return self._uris
        places, (starts, sizes) = np.concatenate(runs), self._uri_spans
        return gather_text(self._uris, starts.take(places), sizes.take(places))

    def frames(self, routes: Routes, now: float, sent_ns: int = 0) -> Iterator[Frame]:
        """Route the unsent rows. Each reducer gets one frame."""
        places = self.unsent[0] if len(self.unsent) == 1 else np.sort(np.concatenate(self.unsent))
        self.unsent, self.tries, self._sent_ns = [], self.tries + 1, sent_ns
        self.without_room.clear()
        if self.tries == 1:  # the replicas check too
            places = self._well_formed(places)
        if not len(places):
            return iter(())
        rows, keys, teams = self._columns(places, routes.are_relayed)
        ends, (rows, order, keys, teams) = routes.split(len(places), rows, places.tobytes(), keys, teams)
        places, runs, start = np.frombuffer(order, np.int64) if len(ends) > 1 else places, [], 0
        for number, end in ends:
            self._parts[part := Part(routes.sets[number], places[start:end], now, routes.are_relayed)] = None
            runs.append((part, start, start := end))
        if routes.are_relayed:
            return self._forwards(rows, runs)
        return self._appends(routes.version, rows, keys, teams, runs)

    def _columns(self, places: Places, is_relayed: bool) -> list[bytes]:
        """Those rows, and for a replica the keys of their workers, and of their teams if any has one."""
        columns, counts = [self._bytes, b"", b""], self._name_counts
        if not is_relayed:
            columns[1] = b"".join(map(mul, self._keys, counts))
            if self._teams:
                columns[2] = np.array(self._teams, np.uint64).repeat(counts).tobytes()
        if len(places) == len(self.rows):
            return columns
        return [
            one and np.frombuffer(one, (np.void, len(one) // len(self.rows))).take(places).tobytes()
            for one in columns
        ]

    def _well_formed(self, places: Places) -> Places:
        """The other rows are refused."""
        metrics = len(self._metrics) or 1
        if (bad := malformed(self._bytes, metrics, False, self._are_rollouts)) and len(places) < len(
            self.rows
        ):
            bad = np.intersect1d(bad, places).tolist()
        if not bad:
            return places
        rows = [
            packed(metrics).unpack_from(self._bytes, at * self.rows.itemsize) for at in bad[:MAX_EXPLAINED]
        ]
        details = [why_malformed(row, self._metrics) for row in rows]
        details += repeat(MALFORMED, len(bad) - len(details))
        self._refuse(bad, ["invalid"] * len(bad), details)
        return np.setdiff1d(places, bad, assume_unique=True)

    def refuse_past_limits(self, crowded: Crowded, without_room: Collection[int]) -> None:
        """Call before the first try, so that no replica has what is refused."""
        self._refuse_unsent(are_full(crowded, self.rows), FULL)
        if self._has_extras:
            self._refuse_unsent(self._are_from(bulk_of) & take_no_bulk(crowded, self.rows), TOO_BULKY)
        if (self._has_extras or self._uris) and without_room:
            is_needy = self._are_from(partial(needs_room, is_rollout=self._are_rollouts))
            is_needy |= tags_of(self.rows) > 0
            keys = np.fromiter(without_room, np.uint64, len(without_room))
            self._refuse_unsent(is_needy & np.isin(self.rows["job"], keys), NO_ROOM)

    def frame_of(self, number: int, indexes: list[int]) -> Append:
        """Some rows of one request, with a name for each."""
        places = self._start_of(number) + np.array(indexes)
        rows, keys, teams = self._columns(places, False)
        names = [self._names[at] for at in self._name_numbers.take(places).tolist()]
        uris = self._uris_at(places)
        return Append(0, self._stamp, self._metrics, self._assigned, rows, keys, names, False, teams, 0, uris)

    def _are_from(self, test: Callable[[Source], object]) -> NDArray[np.bool_]:
        return np.array([bool(test(one)) for one in self._names]).repeat(self._name_counts)

    def _refuse_unsent(self, are_refused: NDArray[np.bool_], detail: str) -> None:
        if are_refused.any():
            places = self.unsent[0][are_refused[self.unsent[0]]].tolist()
            self._refuse(places, ["invalid"] * len(places), [detail] * len(places))
            self.unsent = [self.unsent[0][~are_refused[self.unsent[0]]]]

    def _appends(
        self, version: int, rows: bytes, keys: bytes, teams: bytes, runs: list[tuple[Part, int, int]]
    ) -> Iterator[Frame]:
        head, names = (version, self._stamp, self._metrics, self._assigned), self._names
        if len(runs) == 1:
            uris = self._uris_at((part := runs[0][0]).places)
            frame = Append(*head, rows, keys, names, False, teams, self._sent_ns, uris)
            yield from ((reducer, [part], frame) for reducer in part.reducers)
            return
        # Each frame lists all of the batch's sources, unless that list would be larger than its rows.
        is_thin = self._has_extras or len(names) * len(runs) > 4 * (len(keys) // 8)
        by_key = dict(zip(memoryview(b"".join(self._keys)).cast("Q"), names, strict=True)) if is_thin else {}
        shares: dict[str, list[tuple[Part, memoryview, bytes, bytes]]] = defaultdict(list)
        size, view = self.rows.itemsize, memoryview(rows)
        for part, start, end in runs:
            share = (
                part,
                view[start * size : end * size],
                keys[start * 8 : end * 8],
                teams[start * 8 : end * 8],
            )
            for reducer in part.reducers:
                shares[reducer].append(share)
        for reducer, some in shares.items():
            parts, row_runs, key_runs, team_runs = zip(*some, strict=True)
            own = (rows, keys) if len(some) == len(runs) else (b"".join(row_runs), b"".join(key_runs))
            if is_thin:
                names = list(map(by_key.__getitem__, dict.fromkeys(memoryview(own[1]).cast("Q"))))
            uris = self._uris and self._uris_at(*(part.places for part in parts))
            frame = Append(*head, *own, names, False, b"".join(team_runs), self._sent_ns, uris)
            yield reducer, list(parts), frame

    def _forwards(self, rows: bytes, runs: list[tuple[Part, int, int]]) -> Iterator[Frame]:
        size = self.rows.itemsize
        for part, start, end in runs:
            names, counts, teams = self._names, self._name_counts, self._teams
            if end - start < len(self.rows):
                counts = np.bincount(self._name_numbers.take(part.places)).tolist()
                names, teams = list(compress(names, counts)), list(compress(teams, counts))
                counts = list(filter(None, counts))
            own, uris = rows[start * size : end * size], self._uris_at(part.places)
            frame = Forward(self._metrics, self._assigned, own, names, counts, teams, self._sent_ns, uris)
            yield part.reducers[0], [part], frame

    # Counting votes

    def on_answer(self, reducer: str, parts: list[Part], answer: object, health: PeerHealth) -> bool:
        """Count one reducer's answer to its frame. True if some rows are now stuck."""
        ack, offset, is_stuck = answer if isinstance(answer, Ack) else None, 0, False
        if ack and ack.conflicting:
            places = np.concatenate([part.places for part in parts]).take(ack.conflicting)
            for place in places.tolist():
                number = bisect_right(self._ends, place)
                self._conflicting.setdefault(number, set()).add(place - self._start_of(number))
        for part in parts:
            if part in self._parts:
                part.awaited.remove(reducer)
                if ack:
                    part.add(ack, offset)
                if part.acks >= part.quorum and (not (votes := part.verdicts()) or _RETRY not in votes.votes):
                    self._conclude(part, votes)
                else:
                    is_stuck |= part.is_stuck(health, self.tries)
            offset += len(part.places)
        return is_stuck

    def _conclude(self, part: Part, votes: Votes | None) -> Places:
        """Record the part's verdicts, and return the rows that must be retried."""
        del self._parts[part]
        self._has_news = True
        if not votes:
            return _NO_PLACES
        if _RETRY in votes.votes:
            part.why_retried = votes.details[votes.votes.index(_RETRY)]
            if NO_ROOM in votes.details:
                full = [
                    row for row, detail in zip(votes.rows, votes.details, strict=True) if detail == NO_ROOM
                ]
                self.without_room.update(self.rows["job"][part.places.take(full)].tolist())
        places, codes, details = (
            part.places.take(votes.rows),
            list(map(REFUSALS.get, votes.votes)),
            votes.details,
        )
        if self._conflicting:  # by a replica that still has the job open, with a rival that lost
            for place in places.compress(np.equal(votes.votes, Vote.COUNTED)).tolist():
                number = bisect_right(self._ends, place)
                self._conflicting.get(number, set()).discard(place - self._start_of(number))
        if all(codes):
            self._refuse(places.tolist(), codes, details)  # type: ignore[arg-type]
            return _NO_PLACES
        refused = list(compress(places.tolist(), codes))
        self._refuse(refused, list(filter(None, codes)), list(compress(details, codes)))
        return places.compress(np.frombuffer(bytes(votes.votes), np.uint8) == _RETRY)

    def _give_up_on(self, part: Part) -> Places:
        if part.acks >= part.quorum:
            return self._conclude(part, part.verdicts())
        self._conclude(part, None)
        return part.places

    def review(
        self, health: PeerHealth, now: float, relay_silent_s: float = RELAY_SILENT_S
    ) -> list[tuple[str, Reconcile]]:
        """Make the rows that are stuck `unsent` again, or give them up."""
        requests = []
        for part in list(self._parts):
            lag_s, waited_s = max(map(health.lag_s, part.reducers)), now - part.sent_at
            if part.is_relayed:  # what a relay does not settle goes straight to the replicas
                is_silent = min(waited_s, health.unheard_s(part.reducers[0])) > relay_silent_s + 2 * lag_s
                if is_silent or part.is_stuck(health, self.tries) or waited_s > CALL_TIMEOUT_S + 8 * lag_s:
                    self.unsent += filter(len, [self._give_up_on(part)])
                continue
            has_no_quorum = has_lost_quorum(health, part.reducers)
            if has_no_quorum or part.is_stuck(health, self.tries) or waited_s > 2 * TAKEOVER_S + 4 * lag_s:
                if len(places := self._give_up_on(part)) < len(part.places) and part.has_compared:
                    self.started_at = now  # or a repeat of the whole request would get no further
                if has_no_quorum or now - self.started_at > CALL_TIMEOUT_S + 8 * lag_s:
                    usual = f"fewer than {part.quorum} of its job's replicas can take it now"
                    self._turn_away(places, part.why_retried or usual)
                elif len(places):
                    self.unsent.append(places)
                    if part.exceptions and self.tries >= RECONCILE_FROM_TRY:
                        request = Reconcile(distinct(self.rows["job"][places]).tolist())
                        requests += [(reducer, request) for reducer in part.reducers]
        return requests

    def hand_back(self) -> None:
        """Return unsettled rows to their sender. A relay does not retry, since its other rows would wait."""
        for places in self.unsent:
            self._turn_away(places, "")
        self.unsent = []

    # Answering

    def _start_of(self, number: int) -> int:
        return self._ends[number - 1] if number else 0

    def _turn_away(self, places: Places, detail: str) -> None:
        self._refuse(places.tolist(), ["unavailable"] * len(places), [detail] * len(places))

    def _refuse(self, places: list[int], codes: Sequence[RefusalCode], details: list[str]) -> None:
        """`places` is ascending. For speed, the loop runs once for each request, not for each row."""
        at, self._has_news = 0, True
        while at < len(places):
            number = bisect_right(self._ends, places[at])
            some = slice(at, at := bisect_left(places, self._ends[number], at))
            indexes = map(sub, places[some], repeat(self._start_of(number)))
            refused = self._refused.setdefault(number, [])
            is_in_order = not refused
            refused += map(Refusal, indexes, codes[some], details[some])
            if not is_in_order:
                refused.sort(key=attrgetter("index"))

    @property
    def is_settled(self) -> bool:
        return not self._parts and not self.unsent

    def answers(self) -> list[tuple[int, list[Refusal], list[int]]]:
        """The requests whose rows are all settled, once each, with their refused and conflicting rows."""
        if not self._has_news and not self.is_settled:
            return []
        ready, self._unanswered, self._has_news = self._unanswered, [], False
        if not self.is_settled:
            places = np.concatenate([*self.unsent, *(part.places for part in self._parts)])
            waiting = set(np.searchsorted(self._ends, places, "right").tolist())
            ready, self._unanswered = [number for number in ready if number not in waiting], sorted(waiting)
        refused, conflicting = self._refused, self._conflicting
        if not refused and not conflicting:
            return [(number, [], []) for number in ready]
        for number in refused.keys() & conflicting.keys():  # a replica that is behind may have taken the row
            conflicting[number].difference_update(one.index for one in refused[number])
        return [(number, refused.pop(number, []), sorted(conflicting.pop(number, ()))) for number in ready]
