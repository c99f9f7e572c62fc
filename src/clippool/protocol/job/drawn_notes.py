"""What a job's table of draws says beside its scores: why shards failed, what ran, and with which code."""

from operator import attrgetter

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from clippool.model.causes import Cause
from clippool.model.draws import DrawRows, Draws, Runner, Stage, are_sent
from clippool.model.job import Failure
from clippool.model.note import Note, keep_end
from clippool.model.rollouts import Layout
from clippool.model.spans import Ints
from clippool.model.traces import Errors
from clippool.protocol.job.notes import Notes
from clippool.protocol.reports.drawn import texts_of
from clippool.protocol.reports.draws.table import DrawTable
from clippool.protocol.reports.failed_draws import FAULTS, errors_in
from clippool.protocol.reports.scans import kinds_of

MAX_SHOWN_FAILURES = 1_000  # while a job runs, since each read finds them anew
MAX_SAMPLED_ROLLOUTS = 2_000  # likewise, of those whose errors are counted


def _are_own(rows: DrawRows) -> NDArray[np.bool_]:
    """Whether one of this job's leaders made each."""
    found: NDArray[np.bool_] = (rows["epoch"] > 0) & ~are_sent(rows)
    return found


def has_own_draws(draws: Draws) -> bool:
    return bool(_are_own(draws.array[-1:]).any() or _are_own(draws.array).any())


def with_draws(note: Note, draws: Draws, failures: list[Failure], runners: list[Runner]) -> Note:
    """`runners` are those whose draws count.

    A draw that was not heard to start did not run, and a score with no length only gives a rollout up.
    One that ran and was then made void is DENIED as RETRIED.
    """
    versions = {one.version for one in runners} - {""}
    task_code = {version: list[str]() for version in versions}
    if len(versions.union(note.task_code)) > 1:  # or else a result names nobody
        for runner in filter(attrgetter("version"), runners):
            task_code[runner.version].append(runner.name)
    rows, counts = kinds_of(draws.array)
    stage, seconds = rows["stage"] * _are_own(rows), rows["seconds"]
    has_run = (stage >= int(Stage.LOST)) & ~((stage == int(Stage.SCORED)) & np.isnan(seconds))
    has_run |= (stage == int(Stage.GRANTED)) & (seconds != 0)
    has_run |= (stage == int(Stage.DENIED)) & (rows["cause"] == int(Cause.RETRIED))
    (both := Notes()).add(note)
    both.add(Note(failures=failures, task_code=task_code, rollouts_run={0: int(counts[has_run].sum())}))
    return replace(both.total(both.failures.listed()), map_ended=note.map_ended)


def with_failures_so_far(note: Note, table: DrawTable, layout: Layout, shard: int | None) -> Note:
    """For a reader of an open job, who leaves out those of the shards that count."""
    numbers, every_shard = table.unscored(), np.ones(layout.shards, bool)
    if shard is not None:
        numbers = numbers[numbers // layout.per_shard == shard]
    bare = table.shown(numbers, with_text=False)
    if not len(at := _failed_places(bare, layout.per_shard, every_shard)[:MAX_SHOWN_FAILURES]):
        return note
    failed = table.shown(bare.array["rollout"][at].astype(np.intp))
    return replace(note, failures=[*note.failures, *failures_in(failed, layout.per_shard, every_shard)])


def errors_so_far(table: DrawTable, layout: Layout) -> Errors | None:
    if not (count := len(numbers := table.with_causes(FAULTS))):
        return None
    if count > MAX_SAMPLED_ROLLOUTS:
        numbers = np.sort(np.random.default_rng(0).choice(numbers, MAX_SAMPLED_ROLLOUTS, replace=False))

    def scores() -> int:
        is_complete, _, short_scores, _ = table.completion()
        return int(np.count_nonzero(is_complete) - np.isnan(short_scores).all(axis=1).sum())

    return errors_in(table.shown(numbers), layout.per_shard, scores, count / len(numbers))


def cut_off_rollouts(draws: Draws) -> NDArray[np.uint32]:
    """Those that were given up with the rest of their shards, since a shard function cannot skip one."""
    keys = [key for key, one in draws.runners.items() if one.runs_shards]
    if not keys:
        return np.zeros(0, np.uint32)
    rows = draws.array
    rows = rows[np.isnan(rows["seconds"]) & (rows["stage"] == int(Stage.SCORED))]
    found: NDArray[np.uint32] = rows["rollout"][np.isin(rows["runner"], np.array(keys, np.uint64))]
    return found


def _failed_places(draws: Draws, per_shard: int, are_lacking: NDArray[np.bool_]) -> Ints:
    rows = draws.array
    # A DENIED one was the next of a shard function that failed in its set-up, or in a replay.
    has_no_score = (rows["stage"] == int(Stage.LOST)) | (rows["stage"] == int(Stage.DENIED))
    at: Ints = (has_no_score & np.isin(rows["cause"], FAULTS)).nonzero()[0]
    at = at[are_lacking[rows["rollout"][at] // per_shard] & (rows["epoch"][at] > 0)]
    if not len(at):
        return np.zeros(0, np.intp)
    has_score = (rows["stage"] == int(Stage.SCORED)) & ~np.isnan(draws.score_matrix).all(axis=1)
    at = at[~np.isin(rows["rollout"][at], rows["rollout"][has_score])]
    last: Ints = at[np.diff(rows["rollout"][at].astype(np.intp) // per_shard, append=-1) != 0]
    return last


def failures_in(draws: Draws, per_shard: int, are_lacking: NDArray[np.bool_]) -> list[Failure]:
    """For each shard that is lacking, a failure of its last rollout that has any and no score."""
    if not (are_lacking.any() and len(at := _failed_places(draws, per_shard, are_lacking))):
        return []
    rows = draws.array
    columns = (rows[field][at].tolist() for field in ("rollout", "cause", "runner", "draw"))
    return [
        Failure(
            rollout // per_shard,
            keep_end(trace.partition("\n")[0] or Cause(cause).name.lower()),
            draws.runners[runner].name,
            draw,
        )
        for trace, rollout, cause, runner, draw in zip(texts_of(draws, at, "trace"), *columns, strict=True)
    ]
