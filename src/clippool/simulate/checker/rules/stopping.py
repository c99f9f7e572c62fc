"""A job stops only at a planned look that meets its goal, and a job that carries it on says so."""

import msgspec

from clippool.model.spec import Spec
from clippool.simulate.checker.history import History, JobHistory, shards_of
from clippool.simulate.checker.rules.counting import source_of
from clippool.simulate.checker.rules.registry import Findings, for_closed_jobs, some
from clippool.stopping import looks_of, order_of
from clippool.stopping.baseline import unpacked


@for_closed_jobs
def stop_is_at_a_planned_look(job: JobHistory, _: History) -> Findings:
    stop, spec = job.result.get("stop"), msgspec.convert(job.spec, Spec)
    if bool(stop) != bool(spec.stop and job.status == "final"):
        yield f"{job.status} with the goal {spec.stop} and the stop {stop}"
    size = stop["shards"] if stop else spec.shards
    if size not in looks_of(spec) or (size < spec.shards) != job.is_stopped:
        yield f"closed by {job.result['closed_by']} at {size} shards, and its looks are {looks_of(spec)}"
    read = job.counted.union(shards_of(job.result["missing"]))
    if wrong := read.symmetric_difference(order_of(spec)[:size].tolist() if stop else range(size)):
        yield f"its look is not the first {size} of the seed's order: {some(wrong)}"


@for_closed_jobs
def stop_met_its_goal(job: JobHistory, _: History) -> Findings:
    if not (stop := job.result.get("stop")):
        return
    goal, (low, high) = job.spec["stop"], stop["interval"] or job.result["interval"]
    if "half_width" in goal:
        outcome = "narrow" if high - low <= 2 * goal["half_width"] else "unmet"
    elif max(-low, high) < goal.get("margin", 0):
        outcome = "within"
    else:
        outcome = "better" if low > 0 else "worse" if high < 0 else "unmet"
    if stop["outcome"] != outcome or (job.is_stopped and outcome == "unmet"):
        yield f"closed by {job.result['closed_by']} as {stop['outcome']}, with {low} to {high}"


@for_closed_jobs
def baseline_is_the_named_job(job: JobHistory, history: History) -> Findings:
    """The spec carries its scores, and the verdict is recomputed from those."""
    if name := job.spec.get("stop", {}).get("baseline"):
        side, reports = unpacked(msgspec.convert(job.spec, Spec)), history.jobs[name].counted_reports
        if not side or any(side.estimate[one["shard"]] != one["estimate"] for one in reports):
            yield f"its baseline's scores are not those that {name} counted"


@for_closed_jobs
def carrying_on_is_said(job: JobHistory, history: History) -> Findings:
    source, told = source_of(job, history), job.result.get("earlier_results")
    if source and source.is_stopped and "stop" not in job.spec and not told:
        yield f"it carries on {source.id}, which stopped, and its result does not say so"
