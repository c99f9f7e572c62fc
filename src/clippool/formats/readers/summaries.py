"""Which of a folder's files hold rollouts. A name alone never leaves a file out."""

import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterable
from pathlib import PurePath
from statistics import fmean

from clippool.formats.cells.headings import headings_of, words_in
from clippool.formats.cells.numbers import read_column
from clippool.formats.planning.metrics import NoScores, find_metrics
from clippool.formats.readers.sources import Source, naming
from clippool.formats.rules import Rules
from clippool.formats.table import Table, listed, plain
from clippool.model.errors import Invalid

_SUMMARY = re.compile(r"summar(y|ies)|aggregated?|metrics|stat(istic)?s|totals?|leaderboard|overview|overall")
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
        self._main = [table for table in scored.values() if _columns(table) >= self._usual]
        self._rows, self._largest = layouts.total(), max(map(len, scored.values()), default=0)
        self._names = {PurePath(one.name).name for one in scored}
        self._known: dict[tuple[bool, bool], dict[Key, list[float]]] = {}

    def has_rollouts(self, source: Source) -> bool:
        """Of a file with scores. Raises if it may as well be a summary."""
        table = self._scored[source]
        own, is_main = self._id_headings(table), _columns(table) >= self._usual
        if self._has_harness:
            return len(table) > 1 and bool(own)
        if is_main and len(self._usual) > 1:
            return not (_is_named_a_summary(source) and self._is_of_others(source, table))
        if len(table) == 1:
            is_kept = self._has_usual_ids(table) or (self._largest == 1 and bool(own or not self._ids))
        else:
            is_kept = bool(own) or not (self._ids and headings_of(table, self._rules, "group"))
        if not is_kept or is_main:
            return is_kept
        scores, is_named = self._scores_of_main(table), _is_named_a_summary(source)
        if self._has_means(table, scores):  # of one score each, it may be a run, or an export
            return not is_named and all(len(own) < 2 for own in scores.values())
        if is_named and set(self._keys(table, table)) <= scores.keys():
            raise Invalid(
                f"{source.name} may be a summary, but its scores are not the means of the other files'. "
                "Name the files to read, with it or without it"
            )
        return True

    def _is_of_others(self, source: Source, table: Table) -> bool:
        """Whether it has the means of tasks whose rollouts differ. No further run would score just those."""
        others = (one for name, one in self._scored.items() if not _is_named_a_summary(name))
        scores = self._scores(table, others)
        return any(len(set(own)) > 1 for own in scores.values()) and self._has_means(table, scores)

    def may_have_scores(self, table: Table) -> bool:
        """Of a file with none that can be read: whether its tasks have the others' column of scores."""
        if self._has_harness or (len(table) == 1 < self._largest and not self._has_usual_ids(table)):
            return False
        needed = {plain(one) for one in self._score_headings(self._main[0])}
        return needed <= _columns(table) and (self._has_usual_ids(table) or _columns(table) >= self._usual)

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
        return bool(headings_of(table, self._rules, "group")), bool(self._id_headings(table))

    def _keys(self, table: Table, like: Table) -> list[Key]:
        """Each row's group and task, as far as the file `like` names those."""
        found = headings_of(table, self._rules, "group"), self._id_headings(table)
        wanted = [own for own, is_named in zip(found, self._roles(like), strict=True) if is_named]
        parts = [table.labels(tuple(sorted(own, key=plain)[:1])) for own in wanted]
        return [tuple(part.texts[part.code[row]] for part in parts) for row in range(len(table))]

    def _values(self, table: Table) -> list[float]:
        values: list[float] = read_column(
            "score", table.merged(self._score_headings(table)), "."
        ).values.tolist()
        return values

    def _scores(self, like: Table, tables: Iterable[Table]) -> dict[Key, list[float]]:
        found = defaultdict[Key, list[float]](list)
        for table in tables:
            for key, value in zip(self._keys(table, like), self._values(table), strict=True):
                found[key] += [value] * (value == value)
        return found

    def _scores_of_main(self, like: Table) -> dict[Key, list[float]]:
        if (roles := self._roles(like)) not in self._known:
            self._known[roles] = self._scores(like, self._main)
        return self._known[roles]

    def _has_means(self, table: Table, scores: dict[Key, list[float]]) -> bool:
        """Whether each of its rows is the mean of those scores of the row's task or group."""
        keys, values = self._keys(table, table), self._values(table)
        if len(set(keys)) < len(keys) or not all(map(scores.get, keys)):
            return False
        slack = 0.5000001 * 10.0 ** -_decimals(values)
        return all(abs(fmean(scores[key]) - value) <= slack for key, value in zip(keys, values, strict=True))


def _decimals(values: Collection[float]) -> int:
    return next((at for at in range(_MIN_DECIMALS, 9) if all(round(one, at) == one for one in values)), 9)


def _is_named_a_summary(source: Source) -> bool:
    return any(map(_SUMMARY.fullmatch, words_in(PurePath(source.name).stem)))
