"""How many tasks and rollouts would show a difference, going by a pilot.

variance of one task's difference = between + within / rollouts
"""

import math
from collections.abc import Iterable
from statistics import NormalDist

import msgspec
import numpy as np

from clippool.analysis.compare import leading, paired_shards
from clippool.analysis.evaluation import Evaluation
from clippool.analysis.outcomes import Outcomes
from clippool.analysis.parts import Part
from clippool.model.errors import Invalid
from clippool.pooling.pairs import MIN_PAIRS
from clippool.pooling.reports import Z_975

USUAL_ROLLOUTS = (1, 2, 5, 10, 20, 50)
FOR_STUDENT = 2  # more tasks make up for the wider margin of Student's t


class Design(msgspec.Struct, frozen=True, kw_only=True):
    rollouts: int  # of each task, in each job
    tasks: int  # that would show the difference
    detectable: float  # the least difference that the pilot's own number of tasks would show


class Plan(msgspec.Struct, frozen=True, kw_only=True):
    difference: float
    power: float
    pilot_tasks: int
    between: float  # the variance of the tasks' true differences
    within: float  # and what one rollout in each job adds to it
    designs: list[Design]
    notes: list[str]


def plan(
    a: Evaluation,
    b: Evaluation | None = None,
    /,
    *,
    difference: float,
    power: float = 0.8,
    rollouts: Iterable[int] = USUAL_ROLLOUTS,
    metric: str | None = None,
) -> Plan:
    """Sizes at which `compare` would show this difference with the chance `power`."""
    if not 1e-50 < abs(difference) < 1e50 or not 0.5 <= power < 1:
        raise Invalid("a plan needs a difference other than 0, and a power from 0.5 to under 1")
    if min(sizes := sorted(set(rollouts)), default=0) < 1:
        raise Invalid(f"each number of rollouts must be at least 1; got {sizes}")
    between, within, tasks, size, notes = _variances(a, b, metric, abs(difference))
    errors = Z_975 + NormalDist().inv_cdf(power)

    def design(each: int) -> Design:
        spread = errors * math.sqrt(between + within / each)
        needed = max(math.ceil((spread / difference) ** 2) + FOR_STUDENT, MIN_PAIRS)
        return Design(rollouts=each, tasks=needed, detectable=spread / math.sqrt(tasks - FOR_STUDENT))

    return Plan(
        difference=difference,
        power=power,
        pilot_tasks=tasks,
        between=between,
        within=within,
        designs=list(map(design, [size] if size else sizes)),
        notes=notes,
    )


def _variances(
    a: Evaluation, b: Evaluation | None, metric: str | None, difference: float
) -> tuple[float, float, int, int | None, list[str]]:
    """Between and within tasks, the pilot's tasks, the only size that it can speak for if any, and notes."""
    if b:
        names = leading(a, b, metric)
        jobs = [Outcomes(a, names[0], a.doubts_from(b)), Outcomes(b, names[1], b.doubts_from(a))]
        pairs = Part(*paired_shards(a, b)[:2]).difference(jobs[0].side, jobs[1].side)
    else:
        a.place_of(metric)
        jobs = [Outcomes(a, metric)]
        pairs = Part.whole(a).mean(jobs[0].side)
    if not (found := pairs.figures()[-1]):
        raise Invalid(f"a pilot needs at least {MIN_PAIRS} tasks with a score")
    whole, notes, within, noise = found.pairs * found.stderr**2, [], 0.0, 0.0
    if (doubts := sum(found.widened.values())) > difference / 10:
        notes.append(
            f"Doubts widen the pilot's interval by {doubts:.2g}. The plan assumes that they are gone."
        )
    weights = found.pairs * np.square(pairs.by_pair()[0])
    has_singles = False
    for job, at in zip(jobs, pairs.at, strict=False):
        n = job.n[at]
        if 2 * weights @ (n > 1) < weights.sum():
            has_singles = True
            continue
        own = float(np.average(n * job.variance[at], weights=weights * (n > 1)))
        within, noise = within + own * float(weights.sum()), noise + own * float(weights @ (1 / n))
    if has_singles:  # a job with more rollouts will be noisier with one
        notes.append("The pilot has one rollout a task, so it cannot show what more of them would gain.")
        if not b:
            notes.append("Nor can one job tell chance from how tasks differ, so all of it counts as chance.")
        return 0.0, (whole + within - noise) * 2 / len(jobs), found.pairs, 1, notes
    if b:  # jobs that share their seeds may differ by less than their noise
        return max(whole - noise, 0.0), within * whole / max(noise, whole, 1e-300), found.pairs, None, notes
    notes.append("One job cannot show how a change varies by task, so these are the fewest that could do.")
    return 0.0, 2 * within, found.pairs, None, notes
