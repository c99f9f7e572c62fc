"""Refusals of rows that do not bear out their plan. Nothing here changes how a row is read.

A repeated task can be a further rollout, a rerun that replaces the first, another model's try, or another
task under the same id. Where the rows do not show which, the error names the option that says.
"""

import re
from collections.abc import Iterator
from itertools import pairwise

import numpy as np

from clippool.formats.cells.headings import LOOSE_IDS, SUBJECT, TASK_WORDS, has_batches, words_in
from clippool.formats.cells.selection import look_of, names_in
from clippool.formats.plan import Headings
from clippool.formats.readers import promptfoo
from clippool.formats.readers.settings import check_one_checkpoint
from clippool.formats.rules import Rules
from clippool.formats.running import passes
from clippool.formats.running.rollouts import Rollouts
from clippool.formats.table import (
    FILE,
    PLAIN,
    Floats,
    Ints,
    Labels,
    Mask,
    Table,
    combined,
    distinct,
    first_rows,
    listed,
    plain,
    shown,
)
from clippool.model.errors import Invalid

# Words in headings: of columns that tell one rollout from another, that say where it ran, that part an
# evaluation into suites or arms, and that may name tasks.
_RUN = re.compile(
    r"((re)?run|seed|trial|repeat|attempt|sample|rollout|epoch|time(stamp)?|date(time)?)s?(id|name|no|idx)?"
)
_PLACE = re.compile(r"(host|node|machine|gpu|device|pod|log|file|path|dir|folder)(id|name|path)?")
_KIND = re.compile(r"type|kind|mode|method|config|variant|setting|arm|condition|strategy")
_SUITE = re.compile(
    r"(domain|dataset|bench(mark)?|subset|split|env(ironment)?|category|subject|language|repo|level|year"
    r"|task|suite|temperature|variant|condition)(name|id)?"
)
_STEP = re.compile(
    r"((global|train(ing|er)?|checkpoint|ckpt|optimizer)(step|iter(ation)?|epoch)s?|ckpt)(name|id|path|no)?"
)
_MAY_BE_STEP = re.compile(r"step|iter(ation)?")  # or of an agent's loop, or a repeat's number
_TASK = re.compile(
    "|".join([*TASK_WORDS, "test", "scenario", "challenge", "puzzle", "query", "input", "doc"])
)
_ID = re.compile(r"q?id|uu?id|idx|index|name|key|slug|hash|number|no")
_SETTINGS = ("metadata", "meta", "config", "info")  # objects in which a row may name its model
_MAX_ARMS = 100
_MAX_USUAL_ROLLOUTS = 16
_MIN_SPLIT_TASKS = 3
_MIN_LATE_PASSES = 8  # chance puts so many tasks' only pass last in under 0.4% of files
_MIN_DOUBLED_TASKS = 20  # fewer may score alike twice by chance
_CLEAR_DEVIATIONS = 3.0  # chance passes it in under 0.3% of files

OPTIONS = (
    "Pass --repeats last if the later rows are reruns, --repeats rollouts if they are further rollouts, "
    "or --repeats apart if each file has other tasks"
)
_ONE_AT_A_TIME = f"Give one at a time. {OPTIONS}"


def check_plan(rollouts: Rollouts, rules: Rules) -> None:
    """A part of some files need not show the pattern of the whole, so a stored plan skips most checks."""
    table, plan = rollouts.table, rollouts.plan
    if not (table.is_log or plan.one_model):
        _check_one_subject(rollouts)
    if table.is_log or rules.stored.format == plan.format:
        return
    if not plan.one_model:
        _check_one_checkpoint(rollouts)
    _check_spellings(rollouts)
    _check_rows(rollouts, rules)
    if plan.has_scores and not plan.repeats and not plan.one_model and "run" not in rules.named:
        _check_files_and_epochs_agree(rollouts, rules)


def _check_rows(rollouts: Rollouts, rules: Rules) -> None:
    plan = rollouts.plan
    if plan.format != PLAIN.format and not plan.repeats and rollouts.run.code.any():
        _check_runs_are_alike(rollouts)
    if plan.format != PLAIN.format or not plan.has_scores or rollouts.record is not None:
        return
    rows = np.flatnonzero(rollouts.shard >= 0)
    shard = combined(rollouts.shard[rows])
    if shard.max() + 1 == len(rows):
        if not rules.named.keys() & {"task", "shard"} and not rules.numbers:
            _check_no_task_repeats(rollouts)
    elif not plan.repeats:
        is_guess = not (rules.named.keys() & {"task", "shard"} or rules.numbers or plan.of("rollout"))
        if is_guess and plain(plan.naming[0]) in ("task", "taskname"):
            _check_tasks_are_no_suites(rollouts)
        if not (rules.named.keys() & {"task", "shard"} or rules.numbers):
            _check_no_rival_ids(rollouts)
        _check_ids_do_not_restart(rollouts)
        _check_tries_go_on_after_a_pass(rollouts, rows, combined(shard, rollouts.task.code[rows]))
        _check_no_column_parts_tasks(rollouts, rows, combined(shard, rollouts.task.code[rows]))
        if "run" not in rules.named and not plan.of("rollout"):
            _check_not_doubled(rollouts)
            attempts = [rollouts.attempt[rows], rollouts.worker.code[rows] * has_batches(plan)]
            _check_further_rollouts(rollouts, rows, combined(shard, *attempts))
        elif "run" not in rules.named and rollouts.run.code.any():  # a later run may be a rerun
            key = combined(shard, rollouts.task.code[rows], rollouts.rollout.code[rows])
            once = np.sort(first_rows(combined(key, rollouts.run.code[rows])))
            _check_further_rollouts(rollouts, rows[once], key[once])


def _unread(rollouts: Rollouts) -> Iterator[Headings]:
    """The columns that have no role, with those that files head in different ways as one."""
    table, read = rollouts.table, rollouts.plan.headings
    alike: dict[str, list[str]] = {}
    for heading in table.headings:
        subject = SUBJECT.fullmatch(word := plain(heading))
        others = read if subject else table.headings  # an object is looked at by its fields
        if heading not in read and not any(one.startswith(f"{heading}.") for one in others):
            own = alike.setdefault((subject and subject[1]) or word, [])
            (
                alike.setdefault(f" {heading}", [])
                if own and table.clash(own[0], heading) is not None
                else own
            ).append(heading)
    return map(tuple, alike.values())


def _how_to_part(rollouts: Rollouts, heading: str, values: list[str]) -> str:
    apart = f"get a figure for each with --group-by {shown(heading)}"
    if rollouts.plan.of("group"):
        apart += f", or keep the groups with --column {shown(f'suite={heading}')}"
    return f"{listed(values)}. Choose one with --where {shown(f'{heading}={values[0]}')}, or {apart}"


def _check_one_subject(rollouts: Rollouts) -> None:
    """If the groups are models, another column may tell the same ones apart."""
    is_parted = any(SUBJECT.fullmatch(plain(heading)) for heading in rollouts.plan.of("group"))
    for headings in _unread(rollouts):
        outer, _, inner = headings[0].partition(".")
        if SUBJECT.fullmatch(
            plain(inner if outer in _SETTINGS else headings[0])
        ) and outer not in rollouts.plan.of("group"):
            labels = names_in(rollouts.table, headings)
            found, group = list(filter(None, labels.texts)), rollouts.group.code
            is_a_tests_own = outer == "metadata" and rollouts.plan.format == promptfoo.FORMAT
            if is_a_tests_own and distinct(task := rollouts.task.code, labels.code) == distinct(task):
                continue
            if len(found) > 1 and not (is_parted and distinct(group, labels.code) == distinct(group)):
                raise Invalid(f"column {shown(headings[0])} has {_how_to_part(rollouts, headings[0], found)}")


def _check_one_checkpoint(rollouts: Rollouts) -> None:
    """Refuse the steps of a training run, by a column or the files' names, unless each is a group."""
    table, group = rollouts.table, rollouts.group.code

    def are_mixed(code: Ints) -> bool:
        return distinct(group, code) > distinct(group)

    for headings in _unread(rollouts):
        word = plain(headings[0].rpartition(".")[2])
        if _STEP.fullmatch(word) or _MAY_BE_STEP.fullmatch(word):
            labels = names_in(table, headings)
            rows, found = np.flatnonzero(labels.where(bool)), list(filter(None, labels.texts))
            is_mixed = distinct(group[rows], labels.code[rows]) > distinct(group[rows])
            if is_mixed and (_STEP.fullmatch(word) or _are_steps(rollouts, word, labels)):
                raise Invalid(
                    f"column {shown(headings[0])} may name the checkpoints of a training run: "
                    f"{_how_to_part(rollouts, headings[0], found)}; --one-model pools them as one"
                )
    if len(table.files) > 1 and are_mixed((files := table.labels((FILE,))).code):
        check_one_checkpoint(files.texts)


def _are_steps(rollouts: Rollouts, word: str, labels: Labels) -> bool:
    """Whether each value has a block of several tasks, or each task all values. An agent's vary freely."""
    kinds, shard = len(labels.texts), rollouts.shard
    counts = ({str(at + first) for at in range(kinds)} for first in (0, 1))
    is_crossed = distinct(shard, labels.code) >= passes.MOST * kinds * distinct(shard)
    if is_crossed and word != "step" and set(labels.texts) in counts:
        return False
    is_in_blocks = bool(np.count_nonzero(np.diff(labels.code)) < kinds)
    has_several_tasks = distinct(shard, labels.code) >= _MIN_SPLIT_TASKS * kinds
    return has_several_tasks and (is_in_blocks or (is_crossed and passes.are_even(shard, labels.code)))


def _check_files_and_epochs_agree(rollouts: Rollouts, rules: Rules) -> None:
    """A file for each checkpoint may have its rows in any order, and an `epoch` may be one of training.

    The second only gets a note, since a team may number its rollouts in the order in which they ended.
    """
    table, plan = rollouts.table, rollouts.plan
    is_guess = plan.format == PLAIN.format and "rollout" not in rules.named
    epochs = tuple(one for one in plan.of("rollout") if is_guess and plain(one) == "epoch")
    if not (epochs or table.files[1:]) or plan.of("worker"):  # workers are compared when they are pooled
        return
    rows = np.flatnonzero(rollouts.shard >= 0)
    task = combined(rollouts.shard[rows], rollouts.task.code[rows], rollouts.attempt[rows])
    if plan.of("rollout"):  # a repeated rollout counts once
        once = np.sort(first_rows(combined(task, rollouts.run.code[rows], rollouts.rollout.code[rows])))
        rows, task = rows[once], task[once]

    def gap_between(headings: Headings) -> str | None:
        turn = table.labels(headings).code[rows]
        is_even = passes.are_even(task, turn)
        return _gap_between(table, rows, task, turn, rollouts.scores[rows, 0]) if is_even else None

    if table.files[1:] and (gap := gap_between((FILE,))):
        raise Invalid(f"{gap}. {_ONE_AT_A_TIME}")
    if epochs and (gap := gap_between(epochs)):
        table.notes.append(f"{gap}. If {shown(epochs[0])} counts epochs of training, choose one with --where")


def _gap_between(table: Table, rows: Ints, task: Ints, turn: Ints, scores: Floats) -> str | None:
    """A sentence on the worst and the best pass, if they differ beyond chance."""
    if not (found := passes.differ(task, turn, scores)):
        return None
    worst, best = (f"{one.mean:.3g} (starting at {table.place(rows[one.first_row])})" for one in found)
    return (
        f"the passes over these tasks score from {worst} to {best}. That is too far apart for rollouts "
        "of one model, so they may be of several checkpoints"
    )


def _suggests(heading: str) -> tuple[bool, bool]:
    """Whether a heading suggests a task's text or id, and whether it suggests an id of any kind."""
    *before, last = words_in(heading.rpartition(".")[2]) or [""]
    is_id, before = bool(_ID.fullmatch(last)), before or words_in(heading)[-2:-1]
    is_text = _TASK.fullmatch(last) and words_in(heading.rpartition(".")[2]) == [last]
    return bool(is_text or (is_id and any(map(_TASK.fullmatch, before)))), is_id


def _check_tasks_are_no_suites(rollouts: Rollouts) -> None:
    """A column such as `task` may name whole benchmarks, each with many questions."""
    table, shards, own = rollouts.table, distinct(rollouts.shard), shown(rollouts.plan.naming[0])
    are_large = len(table) / shards > max(shards, _MAX_USUAL_ROLLOUTS)
    for headings in _unread(rollouts):
        is_task, is_id = _suggests(headings[0])
        if (is_task or (is_id and are_large)) and distinct(
            rollouts.shard, table.labels(headings).code
        ) > shards:
            raise Invalid(
                f"one {own} has several {shown(headings[0])}, and either may name the tasks. "
                f"Choose with --shard-by, and pass --group-by {own} if that names suites"
            )


def _is_rival(heading: str, naming: Headings) -> bool:
    """Whether a column is as likely to name the tasks as the one that was taken. A sample may be a draw."""
    if (taken := plain(naming[0])) not in LOOSE_IDS:
        return False
    return _suggests(heading)[0] or bool(taken.startswith("sample") and _ID.fullmatch(plain(heading)))


def _check_no_rival_ids(rollouts: Rollouts) -> None:
    """Of two ids that cross, one may name the questions and the other number each one's samples."""
    table, shard, naming = rollouts.table, rollouts.shard, rollouts.plan.naming
    for headings in _unread(rollouts):
        if _is_rival(headings[0], naming):
            other = combined(rollouts.group.code, table.labels(headings).code)
            if distinct(shard, other) * passes.MOST >= max(distinct(shard), distinct(other)):
                raise Invalid(
                    f"{shown(naming[0])} and {shown(headings[0])} each have several values of the other, and "
                    "either may name the tasks. Choose with --column task=NAME"
                )


def _check_no_task_repeats(rollouts: Rollouts) -> None:
    """Each row is a shard. If a column shows that rows share a task, the interval would be too narrow."""
    table, plan = rollouts.table, rollouts.plan
    if plan.naming and plain(plan.naming[0]) not in LOOSE_IDS:
        return
    within = combined(rollouts.run.code, rollouts.rollout.code)
    for headings in _unread(rollouts):
        is_task, is_id = _suggests(headings[0])
        if is_task or (_is_rival(headings[0], plan.naming) if plan.naming else is_id or within.any()):
            labels = table.labels(headings)
            sizes = np.bincount(labels.code)
            usual = int(np.bincount(sizes).argmax())
            is_even = (sizes == usual).mean() >= passes.MOST and (
                is_id or distinct(labels.code, within) == len(table)
            )
            if (
                usual > 1
                and len(sizes) >= max(_MIN_SPLIT_TASKS, min(usual, passes.MIN_TASKS))
                and (is_task or is_even)
            ):
                raise Invalid(
                    f"{len(table):,} rows have only {len(sizes):,} values of {shown(headings[0])}, so those "
                    f"may be the tasks. Pass --column {shown(f'task={headings[0]}')} if so, "
                    f"or --column task={''.join(plan.naming[:1])} if each row is a task"
                )
    if not plan.naming:
        table.notes.append(
            "there is no shard column, so each score is a shard of its own. "
            "If several scores are of one task, name its column with --shard-by"
        )


def _check_ids_do_not_restart(rollouts: Rollouts) -> None:
    """Files that each count from 0 or 1, up to different ends, may be parts of one benchmark."""
    table = rollouts.table
    spans = [np.arange(start, end) for start, end in pairwise([*table.starts, len(table)]) if start < end]
    if len(spans) < 2 or rollouts.plan.of("shard"):
        return
    ids = (set(rollouts.task.at(span)) for span in spans)
    if all(own in ({str(at + first) for at in range(len(own))} for first in (0, 1)) for own in ids):
        shards = [set(rollouts.shard[span].tolist()) for span in spans]
        if len(set(map(len, shards))) > 1 and shards[0] & shards[1]:
            raise Invalid(
                f"each file counts its tasks from the start, as at {table.place(0)} and "
                f"{table.place(spans[1][0])}, and they have different numbers of them. {OPTIONS}"
            )


def _check_no_column_parts_tasks(rollouts: Rollouts, rows: Ints, task: Ints) -> None:
    """Refuse a column that sorts the rows of one id into suites, or into an experiment's arms."""
    for headings in _unread(rollouts):
        words = words_in(headings[0]) or [""]
        is_place = any(map(_PLACE.fullmatch, words))
        # A file for each arm is as common as one for each pass, so a place is harmless only beside ids.
        is_harmless = any(map(_RUN.fullmatch, words)) or (is_place and rollouts.plan.of("rollout"))
        if is_harmless and not _KIND.fullmatch(words[-1]):
            continue
        probe = rollouts.table.merged(headings)[: 2 * _MAX_ARMS]
        if list in set(map(type, probe)) or len(set(map(str, probe))) > _MAX_ARMS:
            continue
        code, texts = names_in(rollouts.table, headings)
        is_suite = bool(_SUITE.fullmatch(plain(headings[0].rpartition(".")[2])))
        are_names = sum(any(map(str.isalpha, text)) for text in texts[: _MAX_ARMS + 1]) > 1
        if not 1 < len(texts) <= _MAX_ARMS or not (is_suite or are_names):
            continue
        if len(texts) == len(rollouts.rollout.texts) == distinct(code, rollouts.rollout.code):
            continue  # it is another name for the epoch
        named = Labels(code, texts).where(bool)[rows]
        if not is_suite and named.mean() < passes.MOST:
            continue  # it is a remark on some rollouts, such as an error
        if count := _parted_tasks(task[named], code[rows][named], is_suite, is_place):
            found = list(filter(None, texts))
            raise Invalid(
                f"{count:,} of the {task.max() + 1:,} tasks have rows for several {shown(headings[0])}: "
                f"{_how_to_part(rollouts, headings[0], found)}; --repeats rollouts pools them as one"
            )


def _parted_tasks(task: Ints, value: Ints, is_suite: bool, is_place: bool) -> int:
    """How many tasks have several values, or 0 if those vary as freely as a rollout's outcome does."""
    pair = combined(task, value)
    owner, sizes = task[first_rows(pair)], np.bincount(pair)
    values, kinds, usual = np.bincount(owner), distinct(value), int(np.bincount(sizes, minlength=1).argmax())
    is_even = (values > 0) & (np.bincount(owner, sizes != usual) == 0)
    split, most = int((values > 1).sum()), max(_MIN_SPLIT_TASKS, passes.MOST * len(values))
    is_crossed = (is_even & (values == kinds)).sum() >= most
    is_in_blocks = np.count_nonzero(np.diff(value)) < min(kinds * usual, len(value) / _MIN_SPLIT_TASKS)
    # If suites each count from 0, the largest has every id.
    is_nested = np.bincount(value[first_rows(pair)]).max(initial=0) >= most and len(sizes) >= 2 * kinds
    splits_evenly = is_even[values > 1].sum() >= passes.MOST * split
    is_regular = is_even.sum() >= most and split >= _MIN_SPLIT_TASKS and (is_in_blocks or is_nested)
    is_likely = is_suite and (is_in_blocks or splits_evenly)
    return split if is_crossed or is_likely or (is_regular and splits_evenly and not is_place) else 0


def _check_runs_are_alike(rollouts: Rollouts) -> None:
    """A harness's second run of only some tasks is usually of those that failed, so it is no fair draw."""
    rows = np.flatnonzero((rollouts.shard >= 0) & rollouts.run.where(bool))
    shard, run = combined(rollouts.shard[rows], rollouts.task.code[rows]), rollouts.run.code[rows]
    pair, group = combined(shard, run), rollouts.group.code[rows][first_rows(shard)]
    owner, is_scored = shard[first_rows(pair)], ~np.isnan(rollouts.scores[rows, 0])
    runs, scored_runs = np.bincount(owner), np.bincount(owner, np.bincount(pair, is_scored) > 0)
    fewest = np.full(len(rollouts.group.texts), len(rows))
    np.minimum.at(fewest, group, runs)
    if len(again := np.flatnonzero(scored_runs > fewest[group])):
        names = list(dict.fromkeys(rollouts.run.at(rows[shard == again[0]])))
        choice = f"{rollouts.plan.of('run')[0]}=NAME"
        raise Invalid(
            f"only {len(again):,} of the {len(runs):,} tasks were run again, in {listed(names)}. If they "
            f"were chosen for their scores, counting all runs is biased. Choose one with --where {choice}, "
            "or pass --repeats rollouts to count all"
        )
    if scored_runs.max(initial=0) > 1:
        in_runs = np.lexsort([shard, first_rows(run)[run]])  # as if each run had listed its tasks in turn
        rows, order = rows[in_runs], np.argsort(shard[in_runs], kind="stable")
        table = Table({}, lambda at: rollouts.table.place(rows[at]), notes=rollouts.table.notes)
        _check_passes_agree(table, order, shard[in_runs][order], rollouts.scores[rows, 0])


def _check_tries_go_on_after_a_pass(rollouts: Rollouts, rows: Ints, task: Ints) -> None:
    """If each task was tried until it passed, the mean of its tries is above its chance of passing."""
    is_scored = ~np.isnan(rollouts.scores[rows, 0])
    rows, task = rows[is_scored], combined(task[is_scored])
    if not len(rows) or distinct(task, rollouts.attempt[rows]) > distinct(task):  # those are read as retries
        return
    scores, sizes = rollouts.scores[rows, 0], np.bincount(task)
    ends_well = scores[len(rows) - 1 - first_rows(task[::-1])] == 1
    late = int((ends_well & (sizes > 1)).sum())
    early = (ends_well & (sizes == 1)).sum()
    if late >= _MIN_LATE_PASSES and early >= late / 4 and (scores >= 1).sum() == ends_well.sum():
        raise Invalid(
            f"no task has a row after its first pass, and {late:,} pass only after failing, as if each was "
            "tried until it passed. Choose the first tries with --where, or pass --column rollout= "
            "--repeats last for the last ones, or --repeats rollouts to count all"
        )


def _check_not_doubled(rollouts: Rollouts) -> None:
    """A file that was joined to its own copy would show no spread within its tasks."""
    table, half = rollouts.table, len(rollouts.table) // 2
    if (
        len(table.files) == 1
        and distinct(rollouts.shard[:half]) >= _MIN_DOUBLED_TASKS
        and all(cells[:half] == cells[half:] for cells in table.columns.values())
        and np.ptp(np.nan_to_num(rollouts.scores[:, 0]))
    ):
        text = f"from {table.place(half)} on, the rows repeat all those above. Remove them if they are a copy"
        if any(_unread(rollouts)):
            raise Invalid(f"{text}, or pass --repeats rollouts if they are another run")
        table.notes.append(text)  # ids and scores alone are the same in any repeatable run


def _check_further_rollouts(rollouts: Rollouts, rows: Ints, key: Ints) -> None:
    """Raise unless the rows that share a key look like rollouts of one run."""
    table, sizes = rollouts.table, np.bincount(key)
    if sizes.max() == 1:
        return
    order, starts = rows[np.argsort(key, kind="stable")], np.cumsum(sizes) - sizes
    shard, scores = np.repeat(np.arange(len(sizes)), sizes), rollouts.scores
    least, first = sizes.min(), order[starts][shard]
    is_extra = np.arange(len(order)) - starts[shard] >= least
    same = (scores[order] == scores[first]) | np.isnan(scores[order]) & np.isnan(scores[first])
    extra = np.flatnonzero(is_extra & ~same.all(axis=1))
    # A `shard` column numbers batches of rollouts, so there a few larger ones are no sign of reruns.
    is_mostly_single = not has_batches(rollouts.plan) and 2 * (sizes == 1).sum() > len(sizes)
    is_scattered = (np.diff(order) > 1)[np.diff(shard) == 0].any()
    is_appended = len(extra) and is_scattered and order[is_extra].min() > order[~is_extra].max()
    if len(extra) and (is_mostly_single or is_appended):
        raise Invalid(
            f"{table.place(order[extra[0]])} is of the same task as {table.place(first[extra[0]])}, and "
            f"{int((sizes > least).sum()):,} of the {len(sizes):,} tasks have more rows than the rest. "
            f"{_telling(rollouts, order[extra[0]], first[extra[0]])}{OPTIONS}"
        )
    _check_passes_agree(table, order, shard, scores[:, 0])


def _check_passes_agree(table: Table, order: Ints, shard: Ints, scores: Floats) -> None:
    """Refuse passes over the tasks that differ by more than rollouts would, above all the last from the rest.

    A pass has each task's rows together. Passes that agree give about the same mean however they are read.
    """
    tasks, rank = int(shard[-1]) + 1, np.argsort(np.argsort(order))  # as if other jobs' rows were not there
    stretch = np.cumsum((np.diff(shard, prepend=-1) != 0) | (np.diff(rank, prepend=-1) != 1))
    is_earlier = stretch < stretch[np.flatnonzero(np.diff(shard, append=tasks))][shard]
    comes_again = np.bincount(shard[is_earlier], minlength=tasks) > 0
    is_last = ~is_earlier & comes_again[shard]
    if comes_again.sum() < min(tasks, passes.MIN_TASKS):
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
            f"{changes.mean():+.3g}, which is too much for further rollouts of one run. {OPTIONS}"
        )
    turn = stretch - stretch[first_rows(shard)][shard]
    are_in_turn = turn.max() > 1 and (np.diff(turn[np.argsort(order)]) >= 0).all()
    if are_in_turn and (gap := _gap_between(table, order, shard, turn, scores[order])):
        raise Invalid(f"{gap}. {_ONE_AT_A_TIME}")  # the last is a middling one
    if changes.any():
        table.notes.append(
            f"{again} from {table.place(last)} on, and those rows count as further rollouts; "
            "if they are reruns, pass --repeats last"
        )


def _check_spellings(rollouts: Rollouts) -> None:
    """Names that look alike stay apart. A group that is typed in two ways must not split a task, though."""
    table, plan, groups = rollouts.table, rollouts.plan, rollouts.group
    ids = table.labels(() if plan.numbered else plan.naming)
    for what, labels in (("shards", ids), ("groups", groups)):
        seen: dict[str, int] = {}
        look = np.array([seen.setdefault(look_of(text), at) for at, text in enumerate(labels.texts)])
        for at in np.flatnonzero(look != np.arange(len(look)))[:1]:
            one, other = sorted([labels.texts[look[at]], labels.texts[at]])
            table.notes.append(
                f"{shown(one)} and {shown(other)} are spelled differently, so they are two {what}"
            )
    if plan.scope == ("group",) and any(ids.texts) and distinct(ids.code, groups.code) > len(ids.texts):
        key = combined(ids.code, look[groups.code])
        first = first_rows(key)[key]
        for row in np.flatnonzero(groups.code != groups.code[first])[:1]:
            one, other = groups.at(np.array([first[row], row]))
            raise Invalid(
                f"task {shown(ids.texts[ids.code[row]])} is in the groups {one!a} and {other!a}, which look "
                "alike. Spell them the same, or pass --repeats apart if they are two groups"
            )
        uses = np.bincount(ids.code[first_rows(key)])
        shared = [ids.texts[at] for at in np.flatnonzero(uses > 1)]
        table.notes.append(f"a name that is in several groups is a shard in each: {listed(shared)}")


def _telling(rollouts: Rollouts, row: int, other: int) -> str:
    """Advice that names the columns in which two rows differ."""
    cells = ((headings[0], rollouts.table.merged(headings)) for headings in _unread(rollouts))
    found = [
        heading for heading, own in [*cells, (FILE, rollouts.table.cells(FILE))] if own[row] != own[other]
    ]
    advice = "name one of suites or models with --group-by, or one of runs with --column run=NAME. "
    return f"They differ in {listed(found)}: {advice}" if found else ""


def check_repeats(rollouts: Rollouts, losers: Ints, winners: Ints, differs: Mask) -> None:
    """Raise unless each of the `losers` surely repeats the row that counts in its place."""
    table, plan = rollouts.table, rollouts.plan

    def refuse(among: Mask, text: str, advice: str = "") -> None:
        for row, winner in zip(losers[among][:1], winners[among][:1], strict=True):
            advice = advice or _telling(rollouts, row, winner) + OPTIONS
            raise Invalid(f"{text.format(table.place(row), table.place(winner))}. {advice}")

    def other(code: Ints) -> Mask:
        return np.not_equal(code[losers], code[winners])

    if not plan.has_scores:
        has_reruns = distinct(rollouts.shard, rollouts.task.code) < len(table)
        refuse(
            other(rollouts.task.code) & (plan.repeats != "last" or has_reruns),
            "{} reports another task of the shard of {}, and a shard has one report",
            "Name the column of tasks with --shard-by, or pass --repeats last if the later report is a rerun "
            "under a new id",
        )
        refuse(
            (differs & (plan.repeats == "rollouts"))
            | (other(rollouts.rollout.code) & (plan.repeats != "last")),
            "{} reports other rollouts of the shard of {}, and a shard has one report",
            "Give each rollout's score, or pass --repeats last if the later report is a rerun",
        )
    elif plan.repeats == "last":
        return
    elif plan.of("rollout"):
        is_explained = other(rollouts.worker.code) | other(rollouts.attempt)
        refuse(differs & ~is_explained, "{} is of the same rollout as {}, with another score")
        for headings in () if table.is_log else _unread(rollouts):
            if _suggests(headings[0])[0]:
                is_filled = (labels := table.labels(headings)).where(bool)
                is_other = other(labels.code) & is_filled[losers] & is_filled[winners]
                refuse(
                    is_other & ~is_explained & (rollouts.values[losers, 0, 2] > 0),
                    "{} has the ids of {}, but another task",
                )
    elif (
        rollouts.record is None
        or not has_batches(rollouts.plan)
        or distinct(rollouts.shard, rollouts.task.code) > distinct(rollouts.shard)
    ):
        # Else each is a whole shard's list, as `report_scores` takes them.
        refuse(
            differs,
            "{} is of the same shard as {}, but of another attempt, worker or list, with other scores",
        )
