"""The arguments of verbs that take jobs, files and folders alike."""

import inspect
import math
import os
from collections.abc import Callable, Sequence
from functools import wraps
from itertools import chain
from typing import TYPE_CHECKING, Annotated, Any

import typer

import clippool
from clippool.cli import files, render
from clippool.model.errors import Invalid
from clippool.model.spec import JOB_ID, check_value_range

if TYPE_CHECKING:
    from clippool.analysis.evaluation import Evaluation
    from clippool.formats.readers.sources import Source

BYTES_A_SECOND = 5e6  # about how fast one core reads a table
MAX_BYTES_AT_ONCE = 200 * 2**20

Two = Annotated[
    list[str], typer.Argument(metavar="A B", help="The baseline and the candidate: jobs, files or folders.")
]
LowerIsBetter = Annotated[bool, typer.Option("--lower-is-better", help="As for a cost.")]
Unpaired = Annotated[bool, typer.Option("--unpaired", help="Do not pair the jobs' tasks.")]
Baseline = Annotated[
    str | None,
    typer.Option(metavar="NAME", help="With --split-by: which of the two is A. [default: the first]"),
]
SplitBy = Annotated[
    str | None,
    typer.Option(metavar="COLUMN", help="The files hold several models, which this column tells apart."),
]


def is_path(name: str) -> bool:
    """With a cluster at hand, a folder that happens to have a job's name needs a slash."""
    if not JOB_ID.fullmatch(name) or not os.environ.get("CLIPPOOL_URL"):
        return True
    return name in ("-", ".", "..") or ("." in name and os.path.isfile(name))


class Reader:
    """Its parameters are the options of every such verb. But for `--metric`, they bear only on files."""

    def __init__(
        self,
        *,
        metrics: files.Metrics = None,
        split_by: SplitBy = None,
        filter_name: files.Filter = None,
        group_by: files.GroupBy = None,
        shard_by: files.ShardBy = None,
        columns: files.Columns = None,
        where: files.Where = None,
        repeats: files.RepeatsOption = None,
        job: files.JobInFile = None,
        shards: files.Shards = None,
        value_range: files.ValueRange = None,
        skip_invalid: files.SkipInvalid = False,
        one_model: files.OneModel = False,
        errors_missing: files.ErrorsMissing = False,
    ) -> None:
        self._options, self._split_by, self.metrics = dict(locals()), split_by, metrics or None
        self.metric, self._plans = metrics[0] if metrics else None, set[str]()
        if value_range:
            check_value_range(value_range)

    def read(self, names: Sequence[str], more_jobs: Sequence[str] = (), **parts: bool) -> "list[Evaluation]":
        """In the order of the names, and then the jobs with these other ids."""
        jobs = {}
        if (ids := [name for name in names if not is_path(name)]) or more_jobs:
            with clippool.Client() as client:
                fetched = client.evaluations([*ids, *more_jobs], labels=None, **parts)
            jobs = {one.job.id: one for one in fetched}
        paths = [name for name in names if name not in ids]
        by_path = iter(self._in_files(paths) if paths else ())
        found = [one for name in names for one in ([jobs[name]] if name in ids else next(by_path, []))]
        return found + [one for name, one in jobs.items() if name not in ids]

    def read_two(self, names: Sequence[str], baseline: str | None, **parts: bool) -> "list[Evaluation]":
        if len(found := self.read(names, (), **parts)) != 2:
            given = render.some([one.job.id for one in found])
            raise typer.BadParameter(f"it takes two, and has {len(found)}: {given}", param_hint="A B")
        if baseline not in (None, *(ids := [one.job.id for one in found])):
            raise typer.BadParameter(f"it must be one of {render.some(ids)}", param_hint="--baseline")
        return found[::-1] if baseline == ids[1] else found

    def _in_files(self, paths: list[str]) -> "list[list[Evaluation]]":
        """By path. With `--split-by`, the first has them all, since one model's rows may be in several."""
        from clippool import formats
        from clippool.formats.evaluations import evaluation_of
        from clippool.model.spare_cores import map_on_spare_cores

        for path in paths:
            if path != "-" and JOB_ID.fullmatch(path) and not os.path.exists(path):
                raise Invalid(f"there is no file or folder {path}. If it is a job, set CLIPPOOL_URL")
        sources = [files.find(paths)] if self._split_by else [files.find([path]) for path in paths]
        rules = files.rules_of(self._options)

        def read(at: int) -> "list[tuple[str, list[str], Evaluation]]":
            if self._split_by:
                parts = formats.read_split(sources[at], rules, self._split_by)
            else:
                parts = {paths[at]: formats.read(sources[at], rules)}
            return [
                (str(own.plan), own.notes, evaluation_of(own, name, rules)) for name, own in parts.items()
            ]

        found = map_on_spare_cores(read, range(len(sources)), _work_to_share_s(list(chain(*sources))))
        for plan, notes, one in chain(*found):
            if plan not in self._plans:
                self._plans.add(plan)
                render.say(f"plan: {plan}")
            for note in dict.fromkeys(notes):
                render.say(f"note: {one.job.id}: {note}")
        return [[one for *_, one in own] for own in found]


def _work_to_share_s(sources: "list[Source]") -> float:
    """Nothing if one is a pipe, which can be read only once, or if they may not all fit in memory at once."""
    sizes = [one.path.stat().st_size if one.path and one.path.is_file() else math.inf for one in sources]
    return sum(sizes) / BYTES_A_SECOND if sum(sizes) <= MAX_BYTES_AT_ONCE else 0.0


def with_reader(verb: Callable[..., None]) -> Callable[..., None]:
    """The verb with the options of a `Reader` in place of its first parameter."""
    own, shared = inspect.signature(verb).parameters, inspect.signature(Reader).parameters

    @wraps(verb)
    def command(**given: Any) -> None:
        reader = Reader(**{name: given.pop(name) for name in shared})
        verb(reader, **given)

    parameters = [*list(own.values())[1:], *shared.values()]
    command.__signature__ = inspect.Signature(parameters)  # type: ignore[attr-defined]
    command.__annotations__ = {one.name: one.annotation for one in parameters}
    return command
