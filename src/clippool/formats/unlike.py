"""Rows that must not be merged: those of several models, and repeats that may or may not be reruns.

A repeated task can be a further rollout, a rerun that replaces the first, or another task under the same id.
Where the rows' pattern does not show which, the file is refused and `--repeats` says.
"""

import re
from collections import Counter
from itertools import pairwise
from typing import Any

import numpy as np

from clippool.formats.checker import Checker, Floats, Ints, Mask
from clippool.formats.headings import SUBJECT, names_tasks, plain
from clippool.formats.rules import Rules
from clippool.formats.table import Table, listed, shown, take
from clippool.model.errors import Invalid

# Words in headings: of columns that tell one rollout from another, that say where it ran, and that name arms.
_RUN = re.compile(
    r"((re)?run|seed|trial|repeat|attempt|sample|rollout|epoch|time(stamp)?|date(time)?)s?(id|name|no|idx)?"
)
_PLACE = re.compile(r"(host|node|machine|gpu|device|pod|log|file|path|dir|folder)(id|name|path)?")
_KIND = re.compile(r"type|kind|mode|method|config|variant|setting|arm|condition|strategy")
_WORD = re.compile(r"[A-Z]?[a-z]+|[A-Z]+(?![a-z])")
_MAX_ARMS = 100
_MIN_CROSSED_SHARDS = 3
_PROBED_SHARDS = 50  # which rule out most columns
_MIN_PASS_TASKS = 5  # fewer may just have run at one time
_UNEVEN_SHARE = 0.1  # of tasks, which may have lost or gained a row
_CLEAR_DEVIATIONS = 3.0  # chance passes it in under 0.3% of files

_OPTIONS = (
    "Pass --repeats last if the later rows are reruns, --repeats rollouts if they are further rollouts, "
    "or --repeats apart if each file has other tasks"
)


def _text(cell: Any) -> str:
    if type(cell) is dict:  # as promptfoo writes a provider
        cell = cell.get("label") or cell.get("name") or cell.get("id") or cell
    return "" if cell is None else str(cell).lower() if type(cell) is bool else str(cell).strip()


def select(table: Table, rules: Rules) -> Table:
    """The rows of one file in which each of these columns has this value. A job's need not be columns."""
    by_heading = {plain(heading): cells for heading, cells in table.by_heading().items()}
    free = by_heading.keys() - {plain(heading) for heading, _ in rules.where}
    if not (conditions := [*rules.where, *(one for one in rules.job_where if plain(one[0]) in free)]):
        return table
    rows = list(range(len(table)))
    for heading, value in conditions:
        if (cells := by_heading.get(plain(heading))) is None:
            raise Invalid(f"no column is named {shown(heading)}; found {listed(table.by_heading())}")
        _check_not_merged(table, heading, list(map(_text, cells)), value)
        texts = [_text(cells[row]) for row in rows]
        if others := [text for text in texts if text != value]:
            table.notes.append(
                f"left out {len(others):,} rows whose {shown(heading)} is {listed(dict.fromkeys(others))}"
            )
        rows = [row for row, text in zip(rows, texts, strict=True) if text == value]
    return take(table, rows)


def _check_not_merged(table: Table, heading: str, texts: list[str], value: str) -> None:
    """A spreadsheet saves a merged cell's value in its first row, and leaves the others blank."""
    pairs = list(pairwise(texts))
    if value and (value, "") in pairs and texts[0] and not any(one and one == below for one, below in pairs):
        raise Invalid(
            f"{table.place(pairs.index((value, '')) + 1)} has no {shown(heading)}, as under a merged cell, "
            f"so it may be {shown(value)} too. Fill in the blank cells"
        )


def _unread(table: Table) -> dict[str, list[Any]]:
    """The columns that are not read, with those that files head in different ways as one."""
    columns: dict[str, list[Any]] = {}
    firsts: dict[str, str] = {}
    for heading, cells in table.by_heading(unread_only=True).items():
        subject = SUBJECT.fullmatch(word := plain(heading))
        first = firsts.setdefault((subject and subject[1]) or word, heading)
        if first in columns and all(None in pair for pair in zip(columns[first], cells, strict=True)):
            pairs = zip(columns[first], cells, strict=True)
            columns[first] = [other if one is None else one for one, other in pairs]
        else:
            columns[heading] = cells
    return columns


def check_one_subject(table: Table, wanted: Mask) -> None:
    for heading, cells in _unread(table).items():
        if SUBJECT.fullmatch(plain(heading)) and cells.count(cells[0]) < len(cells):
            values = dict.fromkeys(_text(cells[row]) for row in np.flatnonzero(wanted).tolist())
            if len(found := [value for value in values if value]) > 1:
                raise Invalid(f"column {shown(heading)} has {listed(found)}. {_how_to_part(heading, found)}")


def _how_to_part(heading: str, values: list[str]) -> str:
    return (
        f"Choose one with --where {shown(f'{heading}={values[0]}')}, "
        f"or get a figure for each with --group-by {shown(heading)}"
    )


def prefer_ids_of_tasks(check: Checker) -> None:
    """An id that is new in each epoch names a rollout, as `sample_id` does in Inspect's data frames."""
    table = check.table
    if "shard" in table.columns or not {"sample", "rollout"} <= table.columns.keys():
        return
    rollout, rollouts = check.labels("rollout")
    if not 1 < len(rollouts) < len(table) or len(check.labels("sample")[1]) < len(table):
        return
    groups = check.labels("group")[0].tolist()
    for heading, cells in table.by_heading(unread_only=True).items():
        if names_tasks(heading) and len(set(texts := list(map(_text, cells)))) < len(table):
            if len(set(zip(texts, rollout.tolist(), groups, strict=True))) < len(table):
                raise Invalid(
                    f"each row has an id of its own, and {shown(heading)} repeats within an epoch. Name the "
                    "column of tasks with --shard-by, and any that tells their suites apart with --group-by"
                )
            table.columns["sample"] = texts
            table.notes.append(f"each epoch has ids of its own, so column {shown(heading)} names the shards")
            return
    table.notes.append("no id has two epochs, so each row is a shard; --shard-by names the column of tasks")


def check_samples_are_tasks(check: Checker) -> None:
    """Beside a `problem_id`, a `sample_id` may number the problem's draws."""
    table = check.table
    own = [one for one, cells in table.by_heading().items() if plain(one) == "sampleid"]
    if "shard" in table.columns or not own or table.by_heading()[own[0]] != table.columns.get("sample"):
        return
    samples = check.labels("sample")[0].tolist()
    groups = check.labels("suite" if "suite" in table.columns else "group")[0].tolist()
    for heading, cells in table.by_heading(unread_only=True).items():
        if names_tasks(heading, surely=True) and plain(heading) != "taskname":
            texts = list(map(_text, cells))
            found = {one for one in zip(texts, groups, samples, strict=True) if one[0]}
            if len({one[0] for one in found}) > 1 and len({one[:2] for one in found}) < len(found):
                raise Invalid(
                    f"one {shown(heading)} has several {shown(own[0])}, and either may name the tasks. "
                    "Choose with --shard-by"
                )


def check_ids_do_not_restart(table: Table, shard: Ints) -> None:
    """Files that each count from 0 or 1, up to different ends, may be parts of one benchmark."""
    if len(table.starts) < 2 or "sample" not in table.columns or "shard" in table.columns:
        return
    spans = list(pairwise([*table.starts, len(table)]))
    ids = [set(map(_text, table.columns["sample"][start:end])) for start, end in spans]
    shards = [set(shard[start:end].tolist()) for start, end in spans]
    count_up = all(own in ({str(at + first) for at in range(len(own))} for first in (0, 1)) for own in ids)
    if count_up and len(set(map(len, shards))) > 1 and shards[0] & shards[1]:
        raise Invalid(
            f"each file counts its tasks from the start, as at {table.place(0)} and "
            f"{table.place(table.starts[1])}, and they have different numbers of them. {_OPTIONS}"
        )


def check_further_rollouts(check: Checker, order: Ints, starts: Ints, scores: Floats) -> None:
    """Raise unless the rows of each shard, which `order` lists from each of `starts`, are its rollouts."""
    sizes = np.diff(starts, append=len(order))
    if not len(sizes) or sizes.max() == 1:
        return
    shard = np.repeat(np.arange(len(starts)), sizes)
    least, first = sizes.min(), order[starts][shard]
    place = np.arange(len(order)) - starts[shard]
    same = (scores[:, order] == scores[:, first]) | np.isnan(scores[:, order]) & np.isnan(scores[:, first])
    extra = np.flatnonzero((place >= least) & ~same.all(axis=0))
    # A `shard` column numbers batches of rollouts, so there a few larger ones are no sign of reruns.
    is_mostly_single = "shard" not in check.table.columns and 2 * (sizes == 1).sum() > len(sizes)
    is_scattered = (np.diff(order) > 1)[np.diff(shard) == 0].any()
    is_appended = len(extra) and is_scattered and order[place >= least].min() > order[place < least].max()
    if len(extra) and (is_mostly_single or is_appended):
        raise Invalid(
            f"{check.table.place(int(order[extra[0]]))} is of the same task as "
            f"{check.table.place(int(first[extra[0]]))}, and {int((sizes > least).sum()):,} of the "
            f"{len(sizes):,} tasks have more rows than the rest. {_OPTIONS}"
        )
    _check_passes_agree(check.table, order, shard, scores[0])


def _check_passes_agree(table: Table, order: Ints, shard: Ints, scores: Floats) -> None:
    """Refuse a last pass over the tasks that differs from the earlier ones by more than rollouts would.

    A pass has each task's rows together. Passes that agree give about the same mean however they are read.
    """
    tasks, rank = int(shard[-1]) + 1, np.argsort(np.argsort(order))  # as if other jobs' rows were not there
    stretch = np.cumsum((np.diff(shard, prepend=-1) != 0) | (np.diff(rank, prepend=-1) != 1))
    is_earlier = stretch < stretch[np.flatnonzero(np.diff(shard, append=tasks))][shard]
    comes_again = np.bincount(shard[is_earlier], minlength=tasks) > 0
    is_last = ~is_earlier & comes_again[shard]
    if comes_again.sum() < min(tasks, _MIN_PASS_TASKS):
        return
    if (last := int(order[is_last].min())) < order[is_earlier].max():
        return

    def means(among: Mask) -> Floats:
        among = among & ~np.isnan(scores[order])
        counts = np.bincount(shard[among], minlength=tasks)
        return np.bincount(shard[among], scores[order[among]], tasks) / np.where(counts, counts, np.nan)

    changes = means(is_last) - means(is_earlier)
    changes = changes[~np.isnan(changes)]
    again = "every task comes again" if comes_again.all() else f"{comes_again.sum():,} tasks come again"
    if len(changes) < 2:
        return
    # Nine tasks or fewer can never pass the first test, so a large change that they agree on counts too.
    mean, spread = abs(changes.mean()), changes.std(ddof=1) / np.sqrt(len(changes))
    is_large = 2 * mean >= np.nanmax(scores) - np.nanmin(scores) and mean > _CLEAR_DEVIATIONS * spread
    if is_large or abs(changes.sum()) > _CLEAR_DEVIATIONS * np.sqrt(np.square(changes).sum()):
        raise Invalid(
            f"{again} from {table.place(last)} on, and scores differ there by "
            f"{changes.mean():+.3g}, which is too much for further rollouts of one run. {_OPTIONS}"
        )
    if changes.any():
        table.notes.append(
            f"{again} from {table.place(last)} on, and those rows count as further rollouts; "
            "if they are reruns, pass --repeats last"
        )


def _describes_rollouts(heading: str, have_ids: bool) -> bool:
    """A file for each arm is as common as one for each pass, so a place counts only beside ids."""
    words = [word.lower() for word in _WORD.findall(heading)]
    is_so = any(_RUN.fullmatch(word) or (have_ids and _PLACE.fullmatch(word)) for word in words)
    return is_so and not _KIND.fullmatch(words[-1])


def check_no_arms(check: Checker, order: Ints, starts: Ints) -> None:
    """Refuse a column of names that nearly every task has equally often: those are an experiment's arms."""
    if len(starts) < _MIN_CROSSED_SHARDS or len(order) == len(starts):
        return
    rows, spans = order.tolist(), list(pairwise([*starts.tolist(), len(order)]))
    rollout = check.labels("rollout")[0][order].tolist()
    probed = spans[:: len(spans) // _PROBED_SHARDS + 1]
    for heading, cells in _unread(check.table).items():
        if _describes_rollouts(heading, "rollout" in check.table.columns):
            continue
        some = (frozenset(_text(cells[row]) for row in rows[start:end]) for start, end in probed)
        [(values, count)] = Counter(some).most_common(1)
        if len(values) < 2 or 2 * count < len(probed):
            continue
        texts = [_text(cells[row]) for row in rows]
        if not 1 < len(names := set(texts)) <= _MAX_ARMS:
            continue
        [(usual, tasks)] = Counter(tuple(sorted(texts[start:end])) for start, end in spans).most_common(1)
        arms = Counter(usual)
        are_names = len(arms) > 1 and all(any(map(str.isalpha, arm)) for arm in arms)
        is_crossed = len(set(arms.values())) == 1 and len(spans) - tasks <= _UNEVEN_SHARE * len(spans)
        names_epochs = len(set(rollout)) == len(names) == len(set(zip(texts, rollout, strict=True)))
        if are_names and is_crossed and not names_epochs:
            found = [text for text in dict.fromkeys(texts) if text in arms]
            raise Invalid(
                f"{'every' if tasks == len(spans) else 'nearly every'} task has rows for each "
                f"{shown(heading)}: {listed(found)}. {_how_to_part(heading, found)}; "
                "--repeats rollouts pools them as one"
            )


def runs_or_rollouts(table: Table, row: int, earlier: int) -> Invalid:
    return Invalid(
        f"{table.place(row)} is of the same shard as {table.place(earlier)}, but of another attempt, worker "
        f"or list, with other scores. {_OPTIONS}"
    )


def rerun_or_not(table: Table, row: int, earlier: int) -> Invalid:
    return Invalid(
        f"{table.place(row)} is of the same rollout as {table.place(earlier)}, with another score. "
        f"If a column tells such rows apart, name it with --group-by. {_OPTIONS}"
    )
