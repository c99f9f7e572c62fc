"""What a log's tasks asked, for a comparison and for a job that stores the log."""

from collections import Counter

import numpy as np

from clippool.analysis.asked import KEY_SHIFT, PARAM, Asked, are_other_questions
from clippool.formats.running.reports import FileReports
from clippool.model.samples import ADDED
from clippool.model.spec import Spec, key_of


def asked_in(reports: FileReports, by_row: list[str]) -> Asked:
    """Tasks that ask the same are told apart by their suites, or else by their names."""
    own, keys = reports.rollouts, np.zeros(reports.shards, np.uint64)
    asked = dict(
        zip(own.shard.tolist(), zip(by_row, own.scope.at(np.arange(len(by_row))), strict=True), strict=True)
    )
    in_all, in_suite = Counter(text for text, _ in asked.values()), Counter(asked.values())
    for shard, (text, suite) in asked.items():
        if text and shard >= 0:
            name = reports.names[shard] if reports.names and in_suite[text, suite] > 1 else ""
            keys[shard] = key_of(ascii((text, suite * (in_all[text] > in_suite[text, suite]), name)))
    texts = [asked.get(shard, ("",))[0] for shard in range(reports.shards)]
    found = Asked((keys >> KEY_SHIFT).astype(np.int64), texts, counted_to=own.table.dataset_size)
    if len(own.table.reducers) < 2:
        return found
    tasks = np.zeros(reports.shards, np.int64)
    tasks[own.shard[own.shard >= 0]] = own.scope.code[own.shard >= 0]
    return found._replace(tasks=tuple(tasks.tolist()))


def params_for(reports: FileReports, suites: tuple[str, ...]) -> dict[str, object]:
    """What a comparison needs of such a job, if its ids may only count the samples."""
    ids = [name.rpartition("/")[2] for name in reports.names or ()]
    if not any(map(str.isdecimal, ids)) or not (asked := _of_log(reports)):
        return {}
    has_own_ids = not all(id.isdecimal() and 0 < int(id) <= max(asked.counted_to, len(ids)) for id in ids)
    return {ADDED: {PARAM: asked.described(suites, has_own_ids, is_log=True)}}


def asks_others(reports: FileReports, spec: Spec) -> bool:
    """Whether a log has other questions under its ids than the one from which the spec was printed."""
    if not (stored := Asked.of_job(spec)) or not stored.is_of_log or not (own := _of_log(reports)):
        return False
    if len(own.keys) > spec.shards:
        return False
    if len(shards := np.flatnonzero(own.keys)) < spec.shards:
        stored = stored._replace(marks={}, may_vary=True)  # those and the keys rest on the other samples too
    _, i, j = np.intersect1d(stored.keys, own.keys, return_indices=True)
    has_moved = 2 * np.count_nonzero(i != j) > min(stored.known, own.known)
    return (has_moved and not stored.has_own_ids) or are_other_questions(stored, own, (shards, shards))


def _of_log(reports: FileReports) -> Asked | None:
    read = reports.rollouts.table.read_inputs
    return asked_in(reports, read()) if read and not reports.plan.by_rollout else None
