"""Who ran the single rollouts of each shard, as its folded report says it."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from clippool.model.provenance import Provenance, Source, source_key, stamped
from clippool.protocol.reports.singles import Ints


class Runner(NamedTuple):
    """Who ran a rollout. Two teams' workers of one name are two runners."""

    worker: str
    teams: tuple[str, ...] = ()
    token: str = ""
    others: tuple[str, ...] = ()  # if it came from a whole report that did not say who ran which


class Crews(NamedTuple):
    """The fields of a `Runner` for each of some shards, whose `worker` is the one that is charged."""

    worker: NDArray[np.object_]
    teams: NDArray[np.object_]
    token: NDArray[np.object_]
    others: NDArray[np.object_]


def objects(values: Sequence[Any]) -> NDArray[np.object_]:
    return np.fromiter(values, object, len(values))


def cut(joined: Sequence[Any], starts: Ints, ends: Ints) -> NDArray[np.object_]:
    """These slices of a tuple, or of bytes."""
    return objects([joined[start:end] for start, end in zip(starts.tolist(), ends.tolist(), strict=True)])


class Runners:
    """Numbers the runners in the sources with these `keys`, in order, and once for a whole job."""

    def __init__(self, keys: NDArray[np.uint64], names: Mapping[int, Source]) -> None:
        met: dict[tuple[Any, ...], int] = {}
        ran, dealt, number = [], np.full(len(keys), -1), met.setdefault
        for at, one in enumerate(map(names.__getitem__, keys.tolist())):
            if isinstance(one, str):
                ran.append(number((one, (), "", ()), len(met)))
                continue
            ran.append(number((one.worker, one.teams, one.token, one.others), len(met)))
            if one.dealt_to:
                dealt[at] = number((one.dealt_to[0], one.dealt_to[1:], "", ()), len(met))
        runners = sorted(((one[0], _teams(*one), one[3]), one, at) for one, at in met.items())
        identities, given, places = zip(*runners, strict=True)
        rank = np.append(np.argsort(places), -1)
        self._ran, self._dealt, self._given = rank[ran], rank[dealt], given
        self._identity = (
            np.append(0, list(map(tuple.__ne__, identities, identities[1:]))).cumsum().astype(int)
        )
        self._fields = Crews._make(map(objects, zip(*given, strict=True)))
        self._team = objects([teams[0] for _, teams, _ in identities])
        self._plain: dict[int, tuple[int, Source]] = {}

    def of_rows(self, places: Ints, starts: Ints) -> tuple[Ints, Ints]:
        """The runner of each row, whose source has that place, and the one charged with each shard.

        Where these rows spell one runner in several ways, the last spelling stands for them all.
        """
        ran, dealt = self._ran.take(places), self._dealt[places[starts]]
        firsts, is_met = np.where(dealt < 0, ran[starts], dealt), np.zeros(len(self._given), bool)
        is_met[ran] = is_met[firsts] = True
        last, met = np.zeros(len(is_met), int), is_met.nonzero()[0]
        np.maximum.at(last, self._identity[met], met)
        return last[self._identity].take(ran), last[self._identity[firsts]]

    def plain_keys(self, firsts: Ints, are_told: NDArray[np.bool_], names: dict[int, Source]) -> Any:
        """For shards that one runner ran, with no lengths or losses. It adds their sources to `names`."""
        kinds, places = np.unique(2 * firsts + are_told, return_inverse=True)
        for kind in set(kinds.tolist()).difference(self._plain):
            source = _plain_source(Runner._make(self._given[kind // 2]), bool(kind % 2))
            self._plain[kind] = source_key(source), source
        names.update(plain := list(map(self._plain.__getitem__, kinds.tolist())))
        return np.array([key for key, _ in plain], np.uint64).take(places)

    def crews(self, firsts: Ints, shared: Ints, helpers: Ints) -> tuple[Crews, NDArray[np.uint32], Ints]:
        """`helpers` has each rollout's other runner, or -1, in the shards at the places `shared`.

        Also gives `ran_by` for those shards, and the places among them of the ones that cannot say it.
        """
        found, ran_by = Crews._make(own[firsts] for own in self._fields), np.empty(helpers.shape, "<u4")
        if not len(shared):
            return found, ran_by, shared
        in_order = np.take_along_axis(helpers, order := helpers.argsort(axis=1), axis=1)
        is_new = np.diff(in_order, axis=1, prepend=-1) > 0
        np.put_along_axis(ran_by, order, is_new.cumsum(axis=1), axis=1)
        sizes = 1 + is_new.sum(axis=1)
        starts, ends = sizes.cumsum() - sizes, sizes.cumsum()
        members = np.insert(in_order[is_new], starts - np.arange(len(shared)), firsts[shared])

        def has_any(by_runner: NDArray[np.object_]) -> NDArray[np.bool_]:
            any_has: NDArray[np.bool_] = np.logical_or.reduceat(by_runner.astype(bool)[members], starts)
            return any_has

        has_teams = has_any(self._team) | found.teams[shared].astype(bool)
        found.teams[shared] = cut(tuple(self._team[members].tolist()), starts, np.where(has_teams, ends, 0))
        found.others[shared] = cut(tuple(self._fields.worker[members].tolist()), starts + 1, ends)
        for at in (unsaid := has_any(self._fields.others).nonzero()[0]).tolist():
            crew = [Runner._make(self._given[one]) for one in members[starts[at] : ends[at]].tolist()]
            for column, value in zip(found, _joined(crew), strict=True):
                column[shared[at]] = value
        return found, ran_by, unsaid


def _teams(_: str, teams: tuple[str, ...], token: str, others: tuple[str, ...]) -> tuple[str, ...]:
    return teams or (token,) * (1 + len(others))


def _joined(crew: list[Runner]) -> Runner:
    first = crew[0].worker, _teams(*crew[0])[0]
    rest = {pair for one in crew for pair in zip((one.worker, *one.others), _teams(*one), strict=False)}
    workers, teams = zip(first, *sorted(rest - {first}), strict=True)
    return Runner(workers[0], teams if crew[0].teams or any(teams) else (), crew[0].token, workers[1:])


def _plain_source(runner: Runner, is_told: bool) -> Source:
    if not (is_told or runner.teams or runner.others):
        return stamped(runner.worker, runner.token)
    return Provenance(runner.worker, runner.others, runner.token, () if is_told else None, teams=runner.teams)
