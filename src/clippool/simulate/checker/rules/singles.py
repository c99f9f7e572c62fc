"""Promise 1 for single rollouts: each counts exactly once, and a shard's report sums up its own."""

import collections
from math import inf
from typing import Any

from clippool.model.report import summarize
from clippool.simulate.checker.history import Call, History, JobHistory, Json, Sent, generation_of, shards_of
from clippool.simulate.checker.rules.counting import conflicting, is_taken, source_of
from clippool.simulate.checker.rules.registry import Findings, for_closed_jobs, for_jobs, some

Place = tuple[int, int]  # a shard, and a rollout's index in it


def _place(rollout: Json) -> Place:
    return rollout["shard"], rollout["rollout"]


def _scores(rollout: Json) -> dict[str, float]:
    named = rollout["scores"] if isinstance(rollout["scores"], dict) else {"": rollout["scores"]}
    return {name: score for name, score in sorted(named.items()) if score is not None}


def _identity(one: Json) -> tuple[Any, ...]:
    return _place(one), one["worker"], one.get("uri"), one.get("seconds"), *_scores(one).items()


def _is_valid(rollout: Json, job: JobHistory) -> bool:
    low, high = job.spec["value_range"] or (-inf, inf)
    is_planned = rollout["shard"] < job.spec["shards"] and rollout["rollout"] < job.most_rollouts
    return is_planned and all(low <= score <= high for score in _scores(rollout).values())


def _is_void(rollout: Json, redos: list[Call]) -> bool:
    """These are tries of a job's one redo. The workers that it names send nothing new once it has begun."""
    return not generation_of(rollout) and any(
        rollout["worker"] in redo.sent["workers"] or rollout["shard"] in shards_of(redo.sent["shards"])
        for redo in redos
    )


def _standing(job: JobHistory) -> list[Sent]:
    return [
        one for one in job.singles if _is_valid(one.report, job) and not _is_void(one.report, job.of("redo"))
    ]


def _saved_by(job: JobHistory, when: float, fate: str = "saved") -> list[Json]:
    return [sent.report for sent in _standing(job) if sent.fate == fate and sent.call.t1 < when]


def _on_offer(job: JobHistory, history: History, until: float) -> list[Json]:
    """Every valid rollout that the job may have had by then: its own, and those of its `from_job`."""
    own = [sent.report for sent in job.singles if sent.call.t0 < until and _is_valid(sent.report, job)]
    source = source_of(job, history)
    earlier = [sent.report for sent in _standing(source) if sent.call.t0 < job.views[0].t1] if source else []
    return own + [one for one in earlier if is_taken(job, one, one["worker"])]


def _owed(job: JobHistory, history: History, when: float) -> set[Place]:
    """The rollouts that it must have by then, with those that its `from_job` had counted or kept as late."""
    owed, submitted = _saved_by(job, when), job.first_start("put")
    if source := source_of(job, history):
        earlier = _saved_by(source, submitted) + _saved_by(source, submitted, "closed")
        owed += (one for one in earlier if is_taken(job, one, one["worker"]))
    return set(map(_place, owed))


@for_jobs
def counted_rollouts_were_sent(job: JobHistory, history: History) -> Findings:
    for call in job.of("rollouts", 200):
        until = min(call.t1, job.closed.t1 if job.closed_views else inf)
        sent, listed = set(map(_identity, _on_offer(job, history, until))), call.json["rollouts"]
        if list(map(_place, listed)) != sorted(set(map(_place, listed))):
            yield f"{call} with a rollout twice, or out of order"
        for rollout in listed:
            if _identity(rollout) not in sent:
                yield f"{call} with {rollout}, which nobody sent in time"


@for_jobs
def saved_rollouts_count(job: JobHistory, history: History) -> Findings:
    """Past a stop, they need only reach the job that carries it on."""
    past = job.unused.union(shards_of(job.result.get("skipped", []))) if job.closed_views else set()
    for call in job.of("rollouts", 200):
        lacking = _owed(job, history, call.t0).difference(map(_place, call.json["rollouts"]))
        if lost := [place for place in lacking if place[0] not in past]:
            yield f"{call} without the saved rollouts {some(lost)}"


@for_jobs
def wanted_rollouts_are_the_rest(job: JobHistory, history: History) -> Findings:
    """A team that resumes runs no saved rollout again, and misses none."""
    for call in job.of("wanted_rollouts", 200):
        wanted = {divmod(number, job.most_rollouts) for number in shards_of(call.json["rollouts"])}
        if again := wanted & _owed(job, history, call.t0):
            yield f"{call} with the saved rollouts {some(again)}"
        redos = [redo for redo in job.of("redo", 200) if redo.t1 < call.t0]
        had = {_place(one) for one in _on_offer(job, history, call.t1) if not _is_void(one, redos)}
        if len(wanted | had) != job.spec["shards"] * job.most_rollouts:
            yield f"{call} without some rollouts that the job lacked"


@for_jobs
def void_rollouts_stay_void(job: JobHistory, _: History) -> Findings:
    for redo in job.of("redo", 200):
        for call in (call for call in job.of("rollouts", 200) if call.t0 > redo.t1):
            if void := [_place(one) for one in call.json["rollouts"] if _is_void(one, [redo])]:
                yield f"{call} with the void rollouts {some(void)}, after {redo}"
        for sent in job.singles:
            if sent.call.t0 > redo.t1 and sent.fate == "saved" and _is_void(sent.report, [redo]):
                yield f"{sent.report} was saved ({sent.call}), after {redo} and made it void"


@for_jobs
def redo_spares_other_workers_rollouts(job: JobHistory, _: History) -> Findings:
    for call in job.of("redo", 200) if job.is_sent_singly else []:
        named, void = set(shards_of(call.sent["shards"])), set(shards_of(call.json["shards"]))
        shared = {
            sent.shard
            for sent in job.singles
            if sent.call.t1 < call.t0 and sent.fate == "saved" and sent.worker not in call.sent["workers"]
        }
        if named - void or (void - named) & shared or {*call.sent["workers"]} - {*call.json["workers"]}:
            yield f"{call} with {call.json} for {call.sent}"


@for_jobs
def rollouts_refusals_are_right(job: JobHistory, _: History) -> Findings:
    for sent in job.singles:
        allowed = [None, "closed", "unavailable", "saved" if _is_valid(sent.report, job) else "invalid"]
        if sent.fate not in allowed and not (sent.fate == "void" and _is_void(sent.report, job.of("redo"))):
            yield f"{sent.report} was {sent.fate} ({sent.call})"


@for_closed_jobs
def lowest_attempt_of_a_rollout_counts(job: JobHistory, history: History) -> Findings:
    """And its shard is flagged just if the scores differed."""
    if not job.is_sent_singly:
        return
    counted, flagged = {_place(one): one for one in job.counted_rollouts}, conflicting(job)
    for rival in _saved_by(job, max((call.t0 for call in job.running), default=-inf)):
        if winner := counted.get(_place(rival)):
            if winner.get("attempt", 0) > rival.get("attempt", 0):
                yield f"{winner} counts, but {rival} was saved"
            if _scores(winner) != _scores(rival) and rival["shard"] in job.counted - flagged:
                yield f"{winner} and {rival} differ, and their shard is not flagged"
    rivals = (one for one in _on_offer(job, history, inf) if not _is_void(one, job.of("redo")))
    differing = {one["shard"] for one in rivals if _scores(one) != _scores(counted.get(_place(one), one))}
    if wrong := flagged - differing:
        yield f"shards {some(wrong)} are flagged, but their rollouts' scores did not differ"


@for_closed_jobs
def reports_sum_up_their_rollouts(job: JobHistory, _: History) -> Findings:
    """To the bit, with their workers and their lost draws.

    A shard with some of its rollouts counts as short, unless the job stopped early.
    """
    if not job.is_sent_singly:
        return
    by_shard = collections.defaultdict(list)
    for rollout in job.counted_rollouts:
        by_shard[rollout["shard"]].append(rollout)
    least = job.most_rollouts if job.is_stopped else 1
    if wrong := ({shard for shard, own in by_shard.items() if len(own) >= least} - job.unused) ^ job.counted:
        yield f"shards {some(wrong)} count without their rollouts, or have them and do not count"
    losses = {_identity(sent.report): sent.report.get("lost", ()) for sent in job.singles}
    for report in job.counted_reports:
        own = by_shard[report["shard"]]
        for name, told in (report.get("metrics") or {"": report}).items():
            scores = [scores[name] for scores in map(_scores, own) if name in scores]
            if summarize(scores) != (told["estimate"], told["precision"] or inf, told["n"]):
                yield f"{report} does not sum up {own}"
        if {report["worker"], *report.get("others", ())} != {one["worker"] for one in own}:
            yield f"{report} does not name the workers of {own}"
        lost = {(one["rollout"], draw["cause"]) for one in own for draw in losses.get(_identity(one), ())}
        if lost - {(draw["rollout"], draw["cause"]) for draw in report.get("lost") or ()}:
            yield f"{report} lacks the lost draws {some(lost)}"
