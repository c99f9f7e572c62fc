"""Holds each job's result against the load's own log of draws."""

import math
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from clippool.client import AsyncClient
from clippool.model.codec import to_json
from clippool.model.errors import ClippoolError
from clippool.model.job import Job, Result
from clippool.model.provenance import EVERY_ROLLOUT
from clippool.model.report import CountedReport
from clippool.pooling import pool
from clippool.scheduler.silence import LEASE_S
from clippool.simulate.gates import why_not_pooled
from clippool.simulate.lab.draws import DRAW, INTERRUPTED, SCORED, Draws, read_draws
from clippool.simulate.lab.ideal import Planned
from clippool.simulate.lab.machines import machines_of
from clippool.simulate.lab.shape import Lab
from clippool.simulate.lab.tasks import overdue_after_s, tasks_of
from clippool.simulate.lab.teams import Seen
from clippool.simulate.rollouts import summarize_each
from clippool.simulate.team import digest_of

INTERVALS = "interval", "interval_these_tasks"
WAITS = "first_draw", "silent_worker", "cross_check", "service"


class Wrong(Exception):
    """A result is not what the draws allow."""


@dataclass
class Audit:
    """One job. The fields after `wrong` are known only if it is final, with scores that were drawn."""

    seen: Seen
    draws: Counter[str]
    running_s: float  # the time for which its draws ran during the hold, trials aside
    wrong: str | None = None
    latency_s: float = math.inf
    waits_s: dict[str, float] = field(default_factory=dict)  # that latency, by cause
    plain_mean: float | None = None
    shift_se: float | None = None  # from the fault-free estimate
    false_se: float = 0  # the part of that shift that broken workers' counted scores make
    covers: dict[str, bool] = field(default_factory=dict)  # for each of `INTERVALS`
    widths: dict[str, float] = field(default_factory=dict)  # over the fault-free ones
    redrawn: dict[str, int] = field(default_factory=dict)
    convicted: Sequence[str] = ()


async def audit_jobs(
    _: Connection, lab: Lab, seen: list[Seen], files: list[Path], tokens: Sequence[str], share: slice
) -> list[Audit]:
    """Of this share of the jobs, which are in order. A wrong one is kept beside the logs."""
    logged, audits = read_draws(files, share.start, share.step), []
    clients = [AsyncClient(token=token) for token in tokens] or [AsyncClient()]
    for one in seen[share]:
        draws = logged.get(one.job.number, np.empty(0, DRAW))
        audits.append(found := tally(lab, one, draws))
        if one.status == "final":
            handle = clients[one.job.team % len(clients)].job(lab.job_id(one.job.number))
            try:
                read, reports = await handle.status(), await handle.reports()
                check(lab, found, read, reports, draws)
            except (Wrong, ClippoolError) as error:
                found.wrong = f"{handle.id}: {error}"
                if isinstance(error, Wrong):
                    evidence = to_json({"why": str(error), "job": read, "reports": list(reports)})
                    files[0].with_name(f"wrong-{handle.id}.json").write_bytes(evidence)
    for client in clients:
        await client.close()
    return audits


def tally(lab: Lab, seen: Seen, draws: Draws) -> Audit:
    real, (start, end) = draws[~draws["is_trial"]], lab.hold
    scored_at = real["ends_at"][real["fate"] == SCORED]
    counts = Counter(
        planned=seen.job.size,
        started=len(draws),
        interrupted=int((draws["fate"] == INTERRUPTED).sum()),
        trials=len(draws) - len(real),
        scored_in_hold=int(((start <= scored_at) & (scored_at < end)).sum()),
    )
    running_s = real["ends_at"].clip(start, end) - real["starts_at"].clip(start, end)
    return Audit(seen, counts, float(running_s.sum()))


def check(lab: Lab, audit: Audit, read: Job, reports: list[CountedReport], draws: Draws) -> None:
    """Fill in the audit of a final job, or raise `Wrong`."""
    job, result = audit.seen.job, read.result
    if result is None or digest_of(read) != audit.seen.digest:
        raise Wrong("it reads differently the second time")
    if why := why_not_pooled(result, read.spec, reports):
        raise Wrong(why)
    trials, draws = draws[draws["is_trial"]], draws[~draws["is_trial"]]
    # Copies that are granted together start in any order, and their numbers say which is the first.
    is_copied = lab.redundancy.startswith("replicate")
    draws = draws[np.lexsort((draws["starts_at"], draws["number"] * is_copied, _places(job, draws)))]
    is_first = np.diff(_places(job, draws), prepend=-1) > 0
    counted = _find_counted(lab, job, reports, draws)
    reruns = draws[counted[~is_first[counted]]]
    replaced = draws[np.searchsorted(_places(job, draws), _places(job, reruns))]
    is_redone = _are_void(lab, result, replaced)
    audit.draws.update(
        counted=len(counted),
        given_up=job.size - len(counted),
        stand_ins=int((~is_redone).sum()),
        redone=int(is_redone.sum()),
        false_scores=int((draws["score"] != draws["true_score"])[counted].sum()),
    )
    audit.waits_s = _waits_s(lab, audit.seen, draws, counted, trials)
    audit.latency_s = sum(audit.waits_s.values())
    audit.redrawn, audit.convicted = result.redrawn, result.convicted_workers
    audit.plain_mean = result.plain_mean
    _compare(lab, audit, result, draws[is_first], draws[counted])
    if not lab.is_seeded:
        _check_losses(audit, reports, replaced[~is_redone])
    elif len(differing := reruns[(reruns["score"] != replaced["score"]) & ~is_redone]):
        raise Wrong(f"the draws of {_named(job, _places(job, differing)[0])} do not follow its seed")


def _waits_s(
    lab: Lab, seen: Seen, draws: Draws, counted: NDArray[np.intp], trials: Draws
) -> dict[str, float]:
    """What the job waited for after its map phase. Each moment is put down to the first of these causes.

    An earlier draw may run on after its stand-in has ended. If its worker dies, that shows only after a
    lease. A sound worker's trial may check another's scores.
    """
    places, counts_at = _places(seen.job, draws), np.zeros(seen.job.size, np.intp)
    counts_at[places[counted]] = counted
    earlier = draws[np.arange(len(draws)) < counts_at[places]]
    overdue_at = earlier["starts_at"] + overdue_after_s(draws["seconds"][counted])
    slow = [machine.number for machine in machines_of(lab) if machine.slowness > 1] if len(trials) else []
    checks = trials[(trials["fate"] == SCORED) & ~np.isin(trials["machine"], slow)]
    ends_at = (
        map_end(seen.job, draws, draws[counted]),
        np.minimum(earlier["ends_at"], overdue_at).max(initial=0),
        (earlier["ends_at"][earlier["fate"] == INTERRUPTED] + LEASE_S).max(initial=0),
        checks["ends_at"][checks["ends_at"] < seen.at].max(initial=0),
        seen.at,
    )
    return dict(zip(WAITS, np.diff(np.maximum.accumulate(ends_at).clip(max=seen.at)).tolist(), strict=True))


def map_end(job: Planned, draws: Draws, counted: Draws) -> float:
    """When the last counted draw ended or, if later, the last one that was given up became overdue."""
    is_given_up = ~np.isin(_places(job, draws), _places(job, counted))
    overdue_at = draws["starts_at"][is_given_up] + overdue_after_s(counted["seconds"])
    return float(overdue_at.max(initial=counted["ends_at"].max()))


def _places(job: Planned, draws: Draws) -> NDArray[np.int64]:
    """Of the draws' rollouts among the job's."""
    places: NDArray[np.int64] = draws["shard"].astype(np.int64) * job.rollouts + draws["rollout"]
    return places


def _named(job: Planned, place: int) -> str:
    return f"rollout {place % job.rollouts} of shard {place // job.rollouts}"


def _ran_by(lab: Lab, draws: Draws) -> list[tuple[int, str]]:
    """Each draw's shard and worker."""
    each = draws[["shard", "machine", "life"]].tolist()
    return [(shard, lab.worker_name(machine, life)) for shard, machine, life in each]


def _find_counted(lab: Lab, job: Planned, reports: list[CountedReport], draws: Draws) -> NDArray[np.intp]:
    """The index of the draw behind each counted score: the one with that score and that very length.

    Failing that it is a longer one, since a scheduler scales down the lengths of a worker that it finds slow.
    """
    scores, seconds = np.full((2, job.shards, job.rollouts), np.nan)
    for report in reports:
        listed, lengths = report.scores, report.seconds or ()
        if lab.function == "list" and len(lengths) == 1:
            lengths = list(lengths) * job.rollouts
        if not isinstance(listed, list) or not len(listed) == len(lengths) == job.rollouts:
            raise Wrong(f"the report of shard {report.shard} does not list its rollouts")
        given = [score for score in listed if score is not None]
        if report.n != len(given) or not math.isclose(report.estimate * report.n, sum(given)):
            raise Wrong(f"the report of shard {report.shard} is not the mean of its scores")
        scores[report.shard], seconds[report.shard] = listed, lengths
    scores, seconds, places = scores.ravel(), seconds.ravel().astype(np.float32), _places(job, draws)
    has_score = (draws["fate"] == SCORED) & (draws["score"] == scores[places])
    same, longer = (has_score & test(draws["seconds"], seconds[places]) for test in (np.equal, np.greater))
    fits = np.r_[np.flatnonzero(same), np.flatnonzero(longer)]
    named = {(report.shard, worker) for report in reports for worker in (report.worker, *report.others)}
    fits = fits[np.array([each in named for each in _ran_by(lab, draws[fits])], bool)]
    found, first = np.unique(places[fits], return_index=True)
    if len(made_up := np.setdiff1d(np.flatnonzero(~np.isnan(scores)), found)):
        raise Wrong(f"none of its report's workers drew the counted score of {_named(job, made_up[0])}")
    counted: NDArray[np.intp] = fits[first]
    return counted


def _are_void(lab: Lab, result: Result, draws: Draws) -> NDArray[np.bool_]:
    """A conviction voids a worker's draws, and their rollouts start afresh.

    A result names the worker only if it had a saved score, so the machines that did break are added.
    """
    broken = [one.number for one in machines_of(lab) if one.lost_passes and lab.senders == "workers"]
    is_convicted = np.array([worker in result.convicted_workers for _, worker in _ran_by(lab, draws)], bool)
    is_void: NDArray[np.bool_] = np.isin(draws["machine"], broken) | is_convicted
    return is_void


def _check_losses(audit: Audit, reports: list[CountedReport], replaced: Draws) -> None:
    """The result must own up to each of these first draws, in whose place a rerun counts."""
    job = audit.seen.job
    is_declared = np.zeros((job.shards, job.rollouts), bool)
    for report in reports:
        for lost in report.lost or ():
            is_declared[report.shard, slice(None) if lost.rollout == EVERY_ROLLOUT else lost.rollout] = True
    hidden = replaced[~is_declared[replaced["shard"], replaced["rollout"]]]
    audit.draws.update(hidden=len(hidden))
    if len(hidden):
        raise Wrong(
            f"{len(hidden)} reruns count as first draws, such as {_named(job, _places(job, hidden)[0])}, "
            f"whose first draw ran from {hidden[0]['starts_at']:.3f} to {hidden[0]['ends_at']:.3f} s"
        )
    if (redrawn := sum(audit.redrawn.values())) < len(replaced):
        raise Wrong(f"{len(replaced)} reruns count, but redrawn has only {redrawn}")


def _compare(lab: Lab, audit: Audit, result: Result, firsts: Draws, counted: Draws) -> None:
    """With the truth, and with the fault-free run, in which each first draw ends on a sound worker."""
    job, tasks = audit.seen.job, tasks_of(audit.seen.job.seed, lab.world)
    shards, shape = np.arange(job.shards, dtype=np.uint64), (job.shards, job.rollouts)
    rates, random = tasks.task(shards)[0], np.random.default_rng(job.seed)
    scores = 1.0 * tasks.draw(shards[:, None], random.random(shape), random.standard_normal(shape))[0]
    scores[firsts["shard"], firsts["rollout"]] = firsts["true_score"]  # any others never started
    base = pool(
        *summarize_each(scores),
        job.rollouts,
        rollouts_per_shard=job.rollouts,
        value_range=tasks.world.value_range,
    )
    if result.estimate is not None and base.estimate is not None and base.stderr:
        audit.shift_se = (result.estimate - base.estimate) / base.stderr
        audit.false_se = float((counted["score"] - counted["true_score"]).mean()) / base.stderr
    for name, truth in zip(INTERVALS, (tasks.truth, float(rates.mean())), strict=True):
        if fault_free := getattr(base, name):
            low, high = getattr(result, name) or result.interval or (math.inf, math.inf)
            audit.covers[name] = low <= truth <= high
            audit.widths[name] = (high - low) / (fault_free[1] - fault_free[0])
