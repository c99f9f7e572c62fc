"""What the manual promises of draws, checked against the task's log."""

import json
import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from clippool.scheduler.trials import FIRST_TRIAL

TIE_S = 0.5  # the scheduler orders starts by when it dealt them, and an assignment takes time to arrive


@dataclass
class Draw:
    start: float
    job: str
    shard: int
    index: int
    attempt: int
    worker: str
    score: float
    end: float = math.inf


@dataclass
class Story:
    """A job, and those that carry it on by `from_job`."""

    spec: dict
    act: str
    ids: list = field(default_factory=list)
    seen: dict = field(default_factory=dict)  # (shard, index, score, worker) -> when it was first seen saved
    redone: set = field(default_factory=set)
    open_at: float = 0  # the last time at which the last job was surely open
    result: object = None
    reports: list = field(default_factory=list)


def read_log(path, killed_at):
    draws = {}
    for at, id, *rest in map(json.loads, path.read_text().splitlines()):
        if rest:
            draws[id] = Draw(at, *rest)
            draws[id].end = killed_at.get(draws[id].worker, math.inf)
        else:
            draws[id].end = min(at, draws[id].end)
    return sorted(draws.values(), key=lambda draw: draw.start)


def first_metric(scores):
    return scores["pass"] if isinstance(scores, dict) else scores


def most_at_once(draws):
    """And when."""
    running, most = 0, (0, 0)
    for at, step in sorted([(each.start, 1) for each in draws] + [(each.end, -1) for each in draws]):
        most = max(most, (running := running + step, at))
    return most


def _scores_of(report, draws):
    """A report of a 0.9 worker or node has only the mean."""
    if report.scores:
        return first_metric(report.scores)
    attempts = defaultdict(list)
    for draw in draws:
        runs = attempts[draw.job, draw.attempt, draw.worker]
        if not draw.index or not runs:
            runs.append([])
        runs[-1].append(draw.score)
    runs = [run for own in attempts.values() for run in own]
    return next((run for run in runs if math.isclose(sum(run) / len(run), report.estimate)), None)


def troubles_of(story, log, banned_at, tally: Counter):
    result, spec = story.result, story.spec
    void = story.redone | set(banned_at) | {each.worker for each in log if each.worker.startswith("liar")}
    barred = story.redone | {name for name, at in banned_at.items() if at < story.open_at}
    barred |= set(result.convicted_workers or ())
    by_shard, counted = defaultdict(list), {}
    for draw in log:
        if draw.job in story.ids and draw.attempt < FIRST_TRIAL:
            by_shard[draw.shard].append(draw)
    if result.estimate is None:
        yield f"it is incomplete: {result.failures}"
    for report in story.reports:
        draws, lost = by_shard[report.shard], {each.rollout for each in report.lost or ()}
        if story.act == "add" and not report.scores and any(each.job == story.ids[-1] for each in draws):
            draws = [each for each in draws if each.job == story.ids[-1]]  # one draw replaces the whole shard
        if (scores := _scores_of(report, draws)) is None:
            tally["untraced shards"] += 1
            continue
        for index, score in enumerate(scores):
            if report.scores or not spec["task"].endswith("listed"):
                counted[report.shard, index] = score
            own = [draw for draw in draws if draw.index == index]
            is_listed = bool({index, -1} & lost)
            tally["counted"] += 1
            tally["redrawn"] += is_listed
            if not score:  # it is unscored, or has a declared score
                continue
            if not (same := [draw for draw in own if draw.score == score and draw.worker not in barred]):
                yield f"{report.shard}.{index} counts {score}, which no sound worker drew: {own}"
                continue
            hidden = [draw for draw in own if draw.start < same[0].start - TIE_S]
            if not hidden or is_listed or spec.get("seeded"):
                continue
            if any(draw.worker in void and draw.start < own[0].start + TIE_S for draw in own):
                continue  # the others were copies of a void draw
            if index and not report.scores:  # the shard is one draw, which started with its first rollout
                continue
            first = hidden[0]
            if any(
                (each.job, each.attempt, each.worker) == (first.job, first.attempt, first.worker)
                and each.index < index
                and each.index in lost
                for each in draws
            ):
                tally["dropped after a listed loss"] += 1
            else:
                yield f"a silent rerun: {same[0]} counts, after {hidden}; {report.lost}"
    if any(report.lost for report in story.reports) and not (result.redrawn or "stop" in spec):
        yield "its reports have lost draws, and it has none in `redrawn`"
    runs_once = spec["task"].endswith("single") and spec["redundancy"] == "none"
    for (shard, index, score, worker), at in story.seen.items():
        if worker in void or score is None:
            continue
        if counted.get((shard, index), score) != score:
            yield f"{shard}.{index} was saved by {worker} as {score}, and counts as {counted[shard, index]}"
        if runs_once and (again := [one for one in by_shard[shard] if one.index == index and one.start > at]):
            yield f"saved by {at}, and run again: {again}"
