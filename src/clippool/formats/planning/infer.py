"""Infer the plan for a table. This is the only place that guesses what a column means.

Each choice comes from the first of these that makes it: the user's options, the job's stored plan, the file's
format, a standard heading, and a likely heading that the rows bear out.
"""

import numpy as np
from msgspec.structs import replace

from clippool.formats.cells.headings import FALLBACKS, LOOSE_IDS, STANDARD, TASK_IDS, has_batches
from clippool.formats.cells.numbering import NO_GROUP, filled_groups, look_up, scope_of
from clippool.formats.cells.numbers import read_column
from clippool.formats.plan import ROLES, Headings, Plan
from clippool.formats.planning.metrics import check_agree, check_metrics, find_metrics
from clippool.formats.rules import Rules
from clippool.formats.table import (
    FILE,
    PLAIN,
    Ints,
    Table,
    combined,
    composed,
    distinct,
    first_rows,
    listed,
    plain,
    shown,
)
from clippool.model.errors import Invalid
from clippool.model.samples import short_name

_IDENTITY = ("shard", "task", "suite", "group", "run", "rollout")  # the roles that a stored plan settles


def infer(table: Table, rules: Rules) -> Plan:
    """Raises `Invalid`, naming the option that would settle it, if the rows allow two readings."""
    is_stored = rules.stored.format == table.declared.format
    plan = replace(
        rules.stored if is_stored else table.declared,
        metrics=table.declared.metrics if table.is_log else find_metrics(table, rules),
        records=rules.records,
        where=tuple((dict(rules.stored.where) | dict(rules.where)).items()),
        filter=table.declared.filter,
        repeats=rules.repeats,
        errors_missing=rules.errors_missing,
        one_model=rules.one_model,
    )
    check_metrics(table, plan.metrics)
    if not len(table):
        raise Invalid("it has a header and no rows")
    named = {} if table.is_log else _named_columns(table, rules)
    if is_stored:
        plan = plan if table.is_log else _followed(table, plan, named)
    else:
        plan = plan if table.is_log else _inferred(table, plan, named, rules)
    return _matched_to_job(table, plan, rules, is_stored) if plan.numbered and rules.numbers else plan


def _named_columns(table: Table, rules: Rules) -> dict[str, Headings]:
    """Those of the user's options, and of a plan that stores only options."""
    named = {role: table.find(name) if name else () for role, name in rules.named.items()}
    for role, name in rules.named.items():
        if name and not named[role]:
            raise Invalid(f"no column is named {shown(name)}; found {listed(table.headings)}")
    options = {} if rules.stored.format else rules.stored.columns
    return {role: found for role, own in options.items() if (found := table.find(own[0]))} | named


def _standard(table: Table, role: str) -> Headings:
    headings = tuple(one for one in table.columns if STANDARD.get(plain(one)) == role)
    if role not in ("rollout", "worker"):  # a rollout may have an epoch and an id, and a worker a number
        check_agree(table, role, headings)
    return headings


def _likely(table: Table, words: tuple[str, ...], plan: Plan) -> list[Headings]:
    """The columns with these headings that have no role yet."""
    return [found for word in words if (found := table.find(word)) and plan.headings.isdisjoint(found)]


def _followed(table: Table, plan: Plan, named: dict[str, Headings]) -> Plan:
    """A stored plan, with its columns as this part spells them."""
    if plan.naming and named.get("shard") == table.find(plan.naming[0]):
        del named["shard"]  # the option that made the plan, given again
    columns = {}
    for role in ROLES:
        own = tuple(dict.fromkeys(one for name in plan.of(role) for one in table.find(name)))
        may_be_standard = plan.format == PLAIN.format and (plan.of(role) or role not in plan.columns)
        columns[role] = (
            named[role] if role in named else own or (_standard(table, role) if may_be_standard else ())
        )
    part = replace(
        plan, columns=columns, numbered=plan.numbered and "shard" not in named and bool(columns["shard"])
    )
    if plan.naming and not part.naming:
        raise Invalid(
            f"the job's plan takes shards from {shown(plan.naming[0])}; found {listed(table.headings)}. "
            "Name the column with --shard-by"
        )
    return part


def _inferred(table: Table, plan: Plan, named: dict[str, Headings], rules: Rules) -> Plan:
    own_groups, plan = plan.of("group"), plan.with_columns(**named)
    if plan.format == PLAIN.format:
        for role in ROLES:
            if role not in (*named, "task"):
                found = _standard(table, role) or next(
                    iter(_likely(table, FALLBACKS.get(role, ()), plan)), ()
                )
                if found and found not in named.values():
                    plan = plan.with_columns(**{role: found})
        own_groups = next(iter(_likely(table, FALLBACKS["group"], plan)), ()) if "group" in named else ()
        if "task" not in named:
            tasks = _tasks_within_shards(table, plan) if plan.of("shard") else _tasks(table, plan, rules)
            plan = plan.with_columns(task=tasks)
        if "shard" in named and not plan.of("task"):
            plan = plan.with_columns(task=plan.of("shard"), shard=())
    elif rules.numbers and not named.keys() & {"shard", "task"}:  # a job may know its tasks by another id
        choices = [plan.of("task"), *_likely(table, FALLBACKS["task"], plan)]
        fitting = (one for one in choices if set(table.labels(one).texts) <= rules.numbers.keys())
        plan = plan.with_columns(task=next(fitting, choices[0]))
    plan = _with_scope(
        table, replace(plan, columns=dict.fromkeys(_IDENTITY, ()) | plan.columns), own_groups, rules
    )
    if "shard" not in named and plan.of("shard"):
        shard = table.labels(plan.of("shard")).code
        is_unique = distinct(shard) == distinct(shard, scope_of(table, plan).code)
        plan = replace(plan, numbered=is_unique and _mostly_numbers(table, plan.of("shard")))
    if plan.naming and not (plan.of("rollout") or plan.repeats or "rollout" in named):
        ids = filter(None, [*_likely(table, ("id", "uuid", "trialname"), plan), plan.of("run")])
        plan = plan.with_columns(rollout=next((one for one in ids if _shows_copies(table, plan, one)), ()))
    attempts = read_column("attempt", table.labels(plan.of("attempt")).texts, ".").values
    task = [scope_of(table, plan).code, *_codes(table, plan, "shard", "task")]
    marks = _codes(table, plan, "attempt", "run", *["worker"] * has_batches(plan))
    uses_files = "file" in plan.scope or (FILE,) in plan.columns.values()
    return replace(
        plan,
        marks_reruns=plan.repeats == "last" and distinct(*task, *marks) > distinct(*task),
        first_attempt=int(plan.has_scores and plan.format == PLAIN.format and attempts.min() == 1),
        files=tuple(table.files) if uses_files else (),
    )


def _codes(table: Table, plan: Plan, *roles: str) -> list[Ints]:
    return [table.labels((one,)).code for role in roles for one in plan.of(role)]


def _tasks(table: Table, plan: Plan, rules: Rules) -> Headings:
    """The column that names the tasks, where each task is a shard."""
    standard = _standard(table, "task")
    choices = [standard] if standard and standard not in plan.columns.values() else []
    choices += [one for one in _likely(table, FALLBACKS["task"], plan) if one[0] not in standard]
    choices = choices or [(one,) for one in table.headings if _is_nested_id(one) and one.count(".") == 1]
    if not choices:
        return ()
    rows, within = len(table), _codes(table, plan, "group", "run", "rollout", "attempt")
    code = {one: table.labels(one).code for one in choices}
    (chosen, *_), others = choices, [one for one in choices[1:] if code[one].any()]
    if not (code[chosen].any() or rules.numbers) and distinct(code[chosen], *within) < rows:
        if others and plain(others[0][0]) in TASK_IDS:
            chosen, *others = others
        elif others or plain(chosen[0]) in ("promptid", "taskname", "id", "task", "prompt"):
            raise Invalid(
                f"every row has the same {shown(chosen[0])}, so all would be one shard. Name the column of "
                "tasks with --column task=NAME, or pass --column task= if each row is a task"
            )
    if 1 < len(table.labels(plan.of("rollout")).texts) < rows == distinct(code[chosen]):
        # An id that is new in each epoch names a rollout, as `sample_id` does in Inspect's data frames.
        for other in (one for one in others if distinct(code[one]) < rows):
            if distinct(code[other], *within) < rows:
                raise Invalid(
                    f"each row has an id of its own, and {shown(other[0])} repeats within an epoch. Name the "
                    "column of tasks with --shard-by, and any that tells their suites apart with --group-by"
                )
            return other
        table.notes.append(
            "no id has two epochs, so each row is a shard; --shard-by names the column of tasks"
        )
    groups = _codes(table, plan, "group") + [
        table.labels(one).code for one in _likely(table, FALLBACKS["group"], plan)
    ]
    for other in (one for one in others if plain(one[0]) in TASK_IDS):
        pairs = distinct(code[chosen], code[other], *groups)
        may_count_draws = plain(chosen[0]) == "sampleid" and plain(other[0]) != "taskname"
        for outer, inner in [(other, chosen)] * may_count_draws + [(chosen, other)]:
            if distinct(code[outer], *groups) < pairs and "" not in table.labels(other).texts:
                raise Invalid(
                    f"one {shown(outer[0])} has several {shown(inner[0])}, and either may name the tasks. "
                    "Choose with --shard-by, and pass --group-by if the other names suites"
                )
    # Each of several files may have its own heading.
    is_blank = table.labels(chosen).where(lambda text: not text)
    rest = (one for one in others if (table.labels(one).where(bool) == is_blank).all())
    return chosen + (next(rest, ()) if is_blank.any() and len(table.files) > 1 else ())


def _is_nested_id(path: str) -> bool:
    """As `doc.id` and `metadata.task_id` are."""
    return plain(path) in TASK_IDS or plain(path.rpartition(".")[2]) in TASK_IDS


def _tasks_within_shards(table: Table, plan: Plan) -> Headings:
    """The column that tells a shard's tasks apart. A row's own id or a mended prompt would hide a rerun."""
    if plain(plan.of("shard")[0]) in TASK_IDS:
        return ()
    if sure := _likely(table, ("taskid", *TASK_IDS), plan):
        return sure[0]
    shard, rollout = table.labels(plan.of("shard")).code, table.labels(plan.of("rollout")).code
    for choice in _likely(table, ("sampleid", "sample", *LOOSE_IDS), plan):
        pair, is_standard = combined(shard, table.labels(choice).code), plain(choice[0]) in STANDARD
        firsts = first_rows(pair)
        if len(firsts) == distinct(shard):
            is_task = is_standard
        elif plan.of("rollout"):
            has_epochs = not rollout.any() or len(firsts) < distinct(pair, rollout)
            is_appended = (
                shard.any() and np.setdiff1d(firsts, first_rows(shard)).min() > first_rows(shard).max()
            )
            is_task = has_epochs and (not is_appended or (is_standard and plain(plan.naming[0]) in STANDARD))
        elif plan.repeats == "last":
            is_task = len(firsts) < len(table) or (is_standard and not plan.of("attempt"))
        else:
            is_task = is_standard and not (plan.of("attempt") and plan.has_scores)
            scores = table.merged(next(iter(plan.metrics.values())).get("score", choice))
            if not (is_task or plan.repeats) and list in set(map(type, scores)):
                raise Invalid(
                    f"a shard has lists of scores for several {shown(choice[0])}. Pass --repeats rollouts if "
                    "they are of several tasks, or --repeats last if the later ones are reruns"
                )
        if is_task:
            return choice
    return ()


def _with_scope(table: Table, plan: Plan, own_groups: Headings, rules: Rules) -> Plan:
    """Suites often count their tasks from 1, so one id in two of them is two tasks, even under --group-by."""
    names, groups, suites = map(table.labels, (plan.naming, plan.of("group"), own_groups))
    named = suites.where(bool)
    keys = [names.code[named], groups.code[named]]
    scoped = composed([groups, suites, names]).texts if own_groups and rules.numbers else []
    is_so_in_job = any(short_name(name) in rules.numbers for name in scoped)
    if not plan.of("suite") and (is_so_in_job or distinct(*keys, suites.code[named]) > distinct(*keys)):
        plan = plan.with_columns(suite=own_groups)
    scope = ["file"] * (plan.repeats == "apart") + [role for role in ("group", "suite") if plan.of(role)]
    plan = replace(plan, scope=tuple(scope))
    if not plan.naming or plan.repeats == "apart":
        return plan
    return replace(plan, fills_groups=any(_has_merged_cells(table, plan, role) for role in scope))


def _has_merged_cells(table: Table, plan: Plan, role: str) -> bool:
    """Whether a blank group stands for that of the task's other rows, and not for no group."""
    ids, groups = table.labels(plan.naming), table.labels(plan.of(role))
    source = filled_groups(ids, groups)
    if not len(filled := np.flatnonzero(source != np.arange(len(table)))):
        return False
    if plan.of("rollout"):  # no merged cell has one rollout twice, or starts below its rows
        key = combined(ids.code, groups.code[source], *_codes(table, plan, "rollout"))
        is_apart = np.isin(key[filled], key[groups.where(bool)]).any()
    else:
        is_apart = (filled < source[filled]).all()
    if is_apart and not plan.repeats:
        return False
    cause = (
        f"{table.place(filled[0])} has no group, and {table.place(source[filled[0]])} has one for its task"
    )
    if not (plan.of("rollout") or plan.repeats or plan.of("shard")):
        raise Invalid(
            f"{cause}. Fill in the blank cells, or pass --repeats rollouts if such rows are further rollouts "
            f"of that group, or --repeats apart if they are of {NO_GROUP}"
        )
    table.notes.append(f"{cause}, so that is the group of both; {len(filled):,} rows are like that")
    return True


def _mostly_numbers(table: Table, headings: Headings) -> bool:
    """Whether most ids are numbers. Then a mistyped one is an error, and does not make them all names."""
    probe = table.merged(headings)[:: len(table) // 100 + 1]
    return 2 * len(read_column("shard", probe, ".").unreadable) <= len(probe)


def _shows_copies(table: Table, plan: Plan, ids: Headings) -> bool:
    """Whether a task has one row for each of these ids, but for rows that are there twice, cell for cell."""
    key = combined(*_codes(table, plan, "shard", "task", "group", "suite"), table.labels(ids).code)
    sizes = np.bincount(key)
    if sizes.min() > 1 or sizes.max() == 1:
        return False
    firsts = first_rows(key)[key].tolist()
    return all([cells[row] for row in firsts] == cells for cells in table.columns.values())


def _matched_to_job(table: Table, plan: Plan, rules: Rules, is_stored: bool) -> Plan:
    """A file has shard numbers, and its job has names. Go by whichever of its columns the names bear out."""
    shards, tasks, scope = (
        table.labels(plan.of("shard")),
        table.labels(plan.of("task")),
        scope_of(table, plan),
    )
    rows, names = first_rows(shards.code), list(rules.numbers)
    by_task, by_name = (look_up(ids.at(rows), scope.at(rows), rules) for ids in (tasks, shards))
    if "" in tasks.texts or distinct(shards.code, tasks.code) > len(rows):
        by_task[:] = -1
    own = read_column("shard", shards.texts, ".").values
    if (by_task == own).all():
        return plan
    if not is_stored and (by_name >= 0).all() and not all(map(str.isdecimal, names)):
        # Each of the job's suites counts from 0, and this is one of them.
        if (by_task >= 0).all() and (by_task != by_name).any():
            raise Invalid(
                "its shard column and its task column both fit the job's shard_names, but differ. "
                "Say which the job has with --shard-by"
            )
        pairs = zip(own, scope.at(rows), strict=True)
        if (by_name != own).any() and all(
            at < len(names) and names[int(at)].startswith(f"{one}/") for at, one in pairs
        ):
            raise Invalid(
                "its shard column fits both the job's numbers and its shard_names. "
                "Pass --first-shard 0 if it has numbers, or --shard-by with its heading if it has names"
            )
        return replace(plan, numbered=False)
    if all(map(str.isdecimal, tasks.texts)):  # they may just count rows or rollouts
        if (by_task < 0).any() or distinct(by_task) < len(rows):
            return plan
        raise Invalid(
            "its shard numbers differ from those that the job has for its tasks' ids. "
            "Pass --first-shard 0 to go by the numbers, or --shard-by with the ids' column"
        )
    are_documents = table.is_log and any(":" in name for name in names)  # lm-eval's, named by their hashes
    if (by_task < 0).all() and not are_documents:
        return plan
    return replace(plan.with_columns(shard=()), numbered=False)
