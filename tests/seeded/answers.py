"""Holds what clients are told against the promises. `asked_at` is when the call began."""

from collections import defaultdict

import numpy as np
from msgspec.structs import replace

import clippool
from clippool.model.provenance import RETRIED, Provenance, source_key
from clippool.pooling.provenances import column_of
from clippool.protocol.reports.reruns import have_failed
from clippool.protocol.reports.values import CONFLICTING, Closed, Entry
from clippool.stopping import Rule, Scores
from tests.seeded.story import require


def check_receipt(reports, refused, asked_at, now):
    codes = {refusal.index: refusal.code for refusal in refused}
    for index, report in enumerate(reports):
        story, code = report.story, codes.get(index)
        is_counted = story.closed and report.shard in story.kept
        is_wanted = report.is_valid and report.generation >= story.floor(report.shard, asked_at)
        if code is None:
            require(story.entry and is_wanted, "wrong receipt", story, f"saved {report}")
            is_kept = is_counted or not story.closed or report.generation < story.floor(report.shard)
            require(is_kept, "lost saved report", story, f"shard {report.shard}, after the close")
            story.saved.append((report, now))
        elif code == "unknown_job":
            require(story.accepted_at >= asked_at, "lost job", story, "is unknown to a report")
        elif code != "unavailable":
            is_right = {
                "closed": story.closed and is_wanted and not is_counted,
                "void": report.generation < story.floor(report.shard),
                "invalid": not report.is_valid,
            }
            require(is_right[code], "wrong receipt", story, f"{code} for {report}")
            if code == "closed":
                story.late.append((report, now))


def check_running(story, asked_at):
    require(story.entry, "lost job", story, "is running, but was never accepted")
    require(story.closed_at >= asked_at, "wrong status", story, "is running after its close")


def check_view(story, view, asked_at):
    """None stands for "not found"."""
    if view is None:
        require(story.accepted_at >= asked_at, "lost job", story, "is not found")
    elif isinstance(view, Closed):
        require(story.closed and view.body == story.closed.body, "changed result", story, view.body)
    elif isinstance(view, Entry):
        require(view == story.entry, "lost job", story, "has another entry")
    else:
        check_running(story, asked_at)
        counted, generation = set(view.progress.counted), view.progress.generation
        unseen = story.owed(asked_at) - counted
        require(not unseen, "lost saved report", story, f"{unseen} not in progress")
        earlier = sum(one.at < asked_at for one in story.redone)
        require(
            earlier <= generation <= len(story.redone),
            "changed redo",
            story,
            f"is in generation {generation}",
        )
        valid = {
            one.shard for one in story.candidates() if one.generation >= story.floor(one.shard, asked_at)
        }
        require(counted <= valid, "void report counts", story, f"{counted - valid} in progress")


def check_peek(story, peek, asked_at):
    check_running(story, asked_at)
    is_enough = peek.coverage >= len(story.owed(asked_at)) / story.spec.shards
    require(is_enough, "lost saved report", story, f"peeks at a coverage of {peek.coverage}")


def check_explanation(story, explanation, asked_at):
    shard, state = explanation.shard, explanation.state
    is_kept = state == "counted" or (state == "unused" and shard in story.kept)
    require(is_kept or shard not in story.owed(asked_at), "lost saved report", story, explanation)
    if story.closed_at < asked_at:
        require((state == "counted") == (shard in story.closed.counted), "changed result", story, explanation)
        is_late = any(report.shard == shard and at < asked_at for report, at in story.late)
        has_late = state == "late" and explanation.report
        require(has_late or not is_late or story.may_lose_counted, "lost late report", story, explanation)


def check_redo(story, request, answer):
    decided = [(number, one.shards) for number, one in enumerate(story.redone, 1) if one.request == request]
    require(decided == [(answer.generation, set(answer.shards))], "changed redo", story, answer)


def check_listing(stories, search, summaries, is_partial, asked_at):
    """`summaries` is all of the pages."""
    for story in stories:
        shown = [summary for summary in summaries if summary.id == story.id]
        matches = search.labels.items() <= story.spec.labels.items()
        require(len(shown) <= matches, "wrong listing", story, f"is listed {len(shown)} times")
        for summary in shown:
            require(search.status in (None, summary.status), "wrong listing", story, summary)
            if summary.status == "running":
                check_running(story, asked_at)
            else:
                require(story.closed and summary == story.closed.summary, "changed result", story, summary)
        if search.status == "running":
            matches = matches and not story.closed
        elif search.status:
            matches = matches and story.closed_at < asked_at and story.closed.job.status == search.status
        is_owed = matches and story.accepted_at < asked_at and not is_partial
        require(shown or not is_owed, "lost job", story, f"is not listed by {search}")


def check_counted(story, reports):
    rows, result = reports.array, story.closed.job.result
    require(rows["shard"].tolist() == sorted(story.kept), "double count", story, rows["shard"])
    sent = {(*report[1:5], report.values, report.source) for report in story.candidates()}
    counted = {}
    for row in rows:
        shard, source = int(row["shard"]), reports.names[int(row["worker"])]
        values = tuple(map(tuple, row["values"].tolist()))
        facts = shard, int(row["attempt"]) % CONFLICTING, int(row["generation"]), int(row["unscored"])
        counted[shard] = found = (*facts, values, source)
        require(found in sent, "wrong report", story, f"counts {found}, which was not sent")
        require(row["generation"] >= story.floor(shard), "void report counts", story, found)
    _check_choice(story, counted)
    _check_redone_workers(story, counted)
    told = _provenance_by_shard(story, counted)
    if story.spec.stop and len(rows) and story.closed.job.status != "cancelled":
        _check_stop(story, rows.copy(), list(told.values()))
    rows = rows[np.isin(rows["shard"], list(result.counted))]
    if len(rows):
        n = rows["values"][:, _headline(story.spec), 2]
        scored = (
            n / np.maximum(n + rows["unscored"], story.spec.rollouts_per_shard or 0)
        ).sum() / story.spec.shards
        require(np.isclose(scored, result.rollout_coverage), "wrong status", story, "rollout coverage")
    if story.closed.job.status == "final":
        _check_estimate(story, rows, [told[shard] for shard in result.counted])


def _provenance_by_shard(story, counted):
    """What the estimator must have been told. A rerun is a stand-in, unless its team said what it lost."""
    failed = set(have_failed(story.closed.failed, story.spec.shards).nonzero()[0].tolist())
    is_right = story.failed(surely=True) <= failed <= story.failed(surely=False)
    require(is_right, "lost failure", story, f"has the failed shards {failed}")
    told = {}
    for shard, attempt, *_, source in counted.values():
        told[shard] = own = Provenance(source) if isinstance(source, str) else source
        if (attempt or shard in failed) and own.lost is None:
            told[shard] = replace(own, lost=(RETRIED, *(own.lost or ())))
    return told


def _check_stop(story, rows, told):
    """Whoever sealed it and whatever died meanwhile, it ends at the first look that its reports meet."""
    spec, result = story.entry.spec, story.closed.job.result
    rows["worker"] = [source_key(one.worker) for one in told]
    met_at = Rule(spec).met_at(Scores.of_rows(spec, rows, column_of(told)))
    stopped_at = result.stop.shards if result.closed_by == "stopped" else None
    require(stopped_at == met_at, "wrong stop", story, f"at {stopped_at}, and not {met_at}")


def _headline(spec):
    return spec.metric_names.index(next(iter(spec.metrics))) if spec.metrics else 0


def _check_choice(story, counted):
    """Of a shard's saved reports, the lowest attempt that is not outdated counts. Conflicts are flagged."""
    values = defaultdict(set)
    for report in story.standing(story.closed_at):
        values[report.shard].add(report.values)
        _, attempt, generation, *_, source = counted[report.shard]
        rank = story.is_outdated(generation, source), attempt
        its_rank = story.is_outdated(report.generation, report.source), report.attempt
        require(rank <= its_rank, "wrong report", story, f"beats {report}")
    for shard, seen in values.items():
        is_flagged = (
            shard in story.closed.job.result.flags["conflicting"] or shard in story.closed.job.result.unused
        )
        require(is_flagged or len(seen) == 1, "wrong report", story, f"shard {shard} is not flagged")


def _check_redone_workers(story, counted):
    for redone in story.redone:
        _, workers, asked_at = story.redo_requests[redone.request]
        for report, at in story.saved:
            if report.is_by(workers) and at < asked_at and report.shard in counted:
                is_counted = counted[report.shard][4:] == (report.values, report.source)
                require(not is_counted, "void report counts", story, f"{report}, whose worker was redone")


def _check_estimate(story, rows, told):
    result, spec = story.closed.job.result, story.entry.spec
    columns = [rows["values"][:, :, at] for at in range(3)]
    if spec.metrics:
        columns = [dict(zip(spec.metric_names, column.T, strict=True)) for column in columns]
        options = {"metrics": {name: {"value_range": one} for name, one in spec.metric_ranges.items()}}
    else:
        columns, options = [column[:, 0] for column in columns], {"value_range": spec.value_range}
    look = sorted({*result.counted, *result.missing})
    pooled = clippool.pool(
        *columns,
        shards=np.searchsorted(look, rows["shard"]),
        total_shards=len(look),
        workers=[one.worker for one in told],
        provenance=told,
        unscored=rows["unscored"],
        assignment=spec.assignment,
        rollouts_per_shard=spec.rollouts_per_shard,
        **options,
    )
    require(pooled.estimate == result.estimate, "wrong estimate", story, result.estimate)
    require(pooled.redrawn == result.redrawn, "wrong estimate", story, result.redrawn)
    for name in spec.metrics or ():
        require(pooled.metrics[name].estimate == result.metrics[name].estimate, "wrong estimate", story, name)
