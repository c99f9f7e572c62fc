"""Which of a folder's files hold rollouts. A name alone never leaves a file out."""

import math
import re
from collections import Counter
from collections.abc import Callable, Collection
from itertools import chain, islice
from pathlib import PurePath
from statistics import fmean

from clippool.formats.cells.headings import headings_of, words_in
from clippool.formats.cells.numbers import read_column
from clippool.formats.planning.metrics import NoScores, find_metrics
from clippool.formats.readers.sources import Source, naming
from clippool.formats.rules import Rules
from clippool.formats.table import FILE, Table, listed, plain
from clippool.model.errors import Invalid

_SUMMARY = re.compile(r"summar(y|ies)|aggregated?|metrics|stat(istic)?s|totals?|leaderboard|overview|overall")
_MOST = 0.8
_MIN_DECIMALS = 2  # to which a summary's means are taken to be rounded

Key = tuple[str, ...]


def with_rollouts(
    tables: dict[Source, Table], rules: Rules, notes: list[str], has_harness: bool
) -> dict[Source, Table]:
    """Without the files that were found in a folder and hold no rollouts of their own."""
    if not has_harness and len(tables) == 1:
        return tables
    scored, errors = {}, {}
    for source, table in tables.items():
        try:
            with naming([source]):
                find_metrics(table, rules)
            scored[source] = table
        except NoScores as error:
            errors[source] = error
            if not source.in_folder:
                raise
    if not (scored or has_harness):
        raise errors[max(errors, key=lambda one: len(tables[one]))]
    folder = _Folder(scored, rules, has_harness)

    def is_kept(source: Source, table: Table) -> bool:
        if source in scored:
            return folder.has_rollouts(source)
        if folder.may_have_scores(table):
            raise errors[source]
        return folder.has_crashes(source, table)

    kept = {
        source: table for source, table in tables.items() if not source.in_folder or is_kept(source, table)
    }
    if others := dict.fromkeys(PurePath(one.name).name for one in tables if one not in kept):
        notes.append(f"left out the files that are summaries or have no scores: {listed(others)}")
    return kept


def _columns(table: Table) -> frozenset[str]:
    return frozenset(map(plain, table.columns))


class _Folder:
    """What is usual among the files that have scores. The *main* ones have the columns of the most rows."""

    def __init__(self, scored: dict[Source, Table], rules: Rules, has_harness: bool) -> None:
        self._scored, self._rules, self._has_harness = scored, rules, has_harness
        layouts, self._ids = Counter[frozenset[str]](), Counter[str]()
        for table in scored.values():
            layouts[_columns(table)] += len(table)
            self._ids.update(dict.fromkeys(map(plain, self._id_headings(table)), len(table)))
        self._usual = max(layouts, key=lambda one: (layouts[one], len(one)), default=frozenset())
        main = {source: table for source, table in scored.items() if _columns(table) >= self._usual}
        plainly = [table for source, table in main.items() if not _is_named_a_summary(source)]
        self._main, self._are_all_named = plainly or list(main.values()), not plainly
        self._rows, self._largest = layouts.total(), max(map(len, scored.values()), default=0)
        self._names = {PurePath(one.name).name for one in scored}
        self._known: dict[tuple[bool, bool], dict[Key, list[float]]] = {}

    def has_rollouts(self, source: Source) -> bool:
        """Of a file with scores. Raises if it may as well be a summary."""
        table = self._scored[source]
        own, is_usual = self._id_headings(table), _columns(table) >= self._usual
        if self._has_harness:
            return len(table) > 1 and bool(own)
        if is_usual and (self._are_all_named or not _is_named_a_summary(source)):
            return True
        if _is_named_a_summary(source):
            return self._is_no_summary(source, is_peer=is_usual and len(self._usual) > 1)
        if len(table) == 1:
            is_kept = self._has_usual_ids(table) or (self._largest == 1 and bool(own or not self._ids))
        else:
            is_kept = bool(own) or not (self._ids and headings_of(table, self._rules, "group"))
        # Of one score each, it may be a run, or an export.
        has_many = any(len(scores) > 1 for scores in self._scores_of_main(table).values())
        return is_kept and not (has_many and self._is_made_by(fmean, table))

    def _is_no_summary(self, source: Source, *, is_peer: bool) -> bool:
        """Its name suggests one, as that of a subject may. A *peer* has all of the main files' columns."""
        table = self._scored[source]
        if not self._has_usual_ids(table):
            return is_peer
        is_apart = FILE in self._rules.named.values() or self._rules.repeats == "apart"
        if (is_peer and is_apart) or not set(self._keys(table, table)) <= self._scores_of_main(table).keys():
            return True
        if any(self._is_made_by(way, table) for way in (fmean, _percent, sum, max)):
            return False
        raise Invalid(
            f"{source.name} may be a summary, but the other files' scores of its tasks do not give its own. "
            "Name the files to read, with it or without it"
        )

    def may_have_scores(self, table: Table) -> bool:
        """Of a file with none that can be read: whether it is like the main files, but for some cells."""
        is_one_figure = len(table) == 1 < self._largest and not self._has_usual_ids(table)
        if self._has_harness or is_one_figure or not _columns(table) >= self._usual:
            return False
        headings = table.find(self._score_headings(self._main[0])[0])
        if not headings:
            return False
        values = read_column("score", table.merged(headings), ".").values
        share = ((values >= 0) & (values <= 1)).mean()
        return bool(share > 0 if _columns(table) == self._usual else share >= _MOST)

    def has_crashes(self, source: Source, table: Table) -> bool:
        """Of a file with no scores. A rollout that crashed may have a record like the others."""
        if not self._has_usual_ids(table):
            return False
        is_new = self._scores_of_main(table).keys().isdisjoint(self._keys(table, table))
        return (is_new and (len(table) > 1 or self._largest == 1)) or PurePath(
            source.name
        ).name in self._names

    def _id_headings(self, table: Table) -> list[str]:
        return headings_of(table, self._rules, "task", "shard")

    def _score_headings(self, table: Table) -> tuple[str, ...]:
        columns = next(iter(find_metrics(table, self._rules).values()))
        return columns.get("score") or columns["estimate"]

    def _has_usual_ids(self, table: Table) -> bool:
        return any(2 * self._ids[plain(heading)] > self._rows for heading in self._id_headings(table))

    def _roles(self, table: Table) -> tuple[bool, bool]:
        """Whether it names its groups, as the main files do, and whether it names its tasks."""
        has_groups = all(headings_of(one, self._rules, "group") for one in (table, *self._main[:1]))
        return has_groups, bool(self._id_headings(table))

    def _keys(self, table: Table, like: Table) -> list[Key]:
        """Each row's group and task, as far as the file `like` names those."""
        found = headings_of(table, self._rules, "group"), self._id_headings(table)
        wanted = [own for own, is_named in zip(found, self._roles(like), strict=True) if is_named]
        parts = [table.labels(tuple(sorted(own, key=plain)[:1])) for own in wanted]
        return [tuple(part.texts[part.code[row]] for part in parts) for row in range(len(table))]

    def _values(self, table: Table) -> list[list[float]]:
        """Each row's scores."""
        rows = [cell if type(cell) is list else [cell] for cell in table.merged(self._score_headings(table))]
        values = iter(read_column("score", list(chain.from_iterable(rows)), ".").values.tolist())
        return [[one for one in islice(values, len(row)) if not math.isnan(one)] for row in rows]

    def _scores_of_main(self, like: Table) -> dict[Key, list[float]]:
        if (roles := self._roles(like)) not in self._known:
            found = self._known[roles] = {}
            for table in self._main:
                for key, values in zip(self._keys(table, like), self._values(table), strict=True):
                    found.setdefault(key, []).extend(values)
        return self._known[roles]

    def _is_made_by(self, way: Callable[[list[float]], float], table: Table) -> bool:
        """Whether each of its rows is what the main files' scores of that task or group come to."""
        scores, keys, rows = self._scores_of_main(table), self._keys(table, table), self._values(table)
        pairs = [(scores.get(key), row[0]) for key, row in zip(keys, rows, strict=True) if row]
        if len(set(keys)) < len(keys) or not pairs:
            return False
        slack = 0.5000001 * 10.0 ** -_decimals([value for _, value in pairs], way is _percent)
        return all(own and abs(way(own) - value) <= slack for own, value in pairs)


def _percent(scores: list[float]) -> float:
    return 100 * fmean(scores)


def _decimals(values: Collection[float], is_percent: bool) -> int:
    tried = range(0 if is_percent else _MIN_DECIMALS, 9)
    return next((at for at in tried if all(round(one, at) == one for one in values)), 9)


def _is_named_a_summary(source: Source) -> bool:
    return any(map(_SUMMARY.fullmatch, words_in(PurePath(source.name).stem)))
