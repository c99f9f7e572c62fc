"""Reads records, and sorts their calls by job.

One call is *after* another only if it started later than the other ended. Calls that overlap may take effect
in either order, and a call with no answer may or may not have taken effect.
"""

import gzip
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from datetime import datetime
from functools import cached_property
from math import inf
from pathlib import Path
from typing import Any, NamedTuple

import msgspec

from clippool.model.errors import Invalid

Json = dict[str, Any]
Ranges = list[list[int]]

NO_ANSWER = 0
SINGLY = {"sent": "singly"}  # the labels of a job that gets single rollouts, and no whole reports
DOOMED = "-doomed"  # ends the id of a job that is to be deleted, which only `rules.deleting` judges
BATCHES = {
    "report": "reports",
    "singles": "rollouts",
}  # the calls with a receipt, and the list that it indexes


@dataclass
class Call:
    """A call with its answer, or a note of the run. Times are on the load's monotonic clock."""

    op: str
    job: str | None
    node: str
    t0: float
    t1: float
    status: int
    text: str
    sent: Any = None
    retry_after: str | None = None
    wrong: str | None = None  # why it must be refused: "spec", its token's role, "scope" or "time"
    client: int = 0  # which SDK client made a submit, or 0 for plain HTTP, which marks no first try

    @cached_property
    def json(self) -> Any:
        return msgspec.json.decode(self.text)

    @property
    def receipt(self) -> Json | None:
        """A 503 may carry one too, when only some of its reports are `unavailable`."""
        carries = self.status == 200 or (self.status == 503 and '"refused"' in self.text)
        return self.json if self.op in BATCHES and carries and self.json.get("refused") is not None else None

    def __str__(self) -> str:
        return f"{self.op} on {self.node} at {self.t0:.3f}..{self.t1:.3f} gave {self.status}"


class Sent(NamedTuple):
    report: Json
    worker: str
    call: Call
    fate: str | None  # "saved", a refusal's code, or None if no answer came

    @property
    def shard(self) -> int:
        return int(self.report["shard"])


@dataclass
class JobHistory:
    """One job's part of a history."""

    id: str
    calls: list[Call] = field(default_factory=list)
    sent: list[Sent] = field(default_factory=list)
    singles: list[Sent] = field(default_factory=list)  # each `report` is one rollout
    listings: list[tuple[Call, Json]] = field(default_factory=list)

    def of(self, op: str, *statuses: int) -> list[Call]:
        return [call for call in self.calls if call.op == op and (not statuses or call.status in statuses)]

    def first_start(self, op: str) -> float:
        return min((call.t0 for call in self.of(op)), default=inf)

    @cached_property
    def views(self) -> list[Call]:
        """The answers that hold the job, in the order in which they came."""
        calls = [c for c in self.calls if c.op in ("put", "get", "cancel") and c.status in (200, 201)]
        return sorted(calls, key=lambda call: call.t1)

    @cached_property
    def running(self) -> list[Call]:
        return [call for call in self.views if call.json["status"] == "running"]

    @cached_property
    def closed_views(self) -> list[Call]:
        return [call for call in self.views if call.json["status"] != "running"]

    @property
    def closed(self) -> Call:
        return self.closed_views[0]

    @property
    def status(self) -> Any:
        return self.closed.json["status"]

    @property
    def spec(self) -> Any:
        return self.views[0].json["spec"]

    @property
    def result(self) -> Any:
        return self.closed.json["result"]

    @cached_property
    def counted(self) -> set[int]:
        return set(shards_of(self.result["counted"]))

    @cached_property
    def unused(self) -> set[int]:
        return set(shards_of(self.result.get("unused", [])))

    @property
    def is_stopped(self) -> bool:
        return bool(self.result["closed_by"] == "stopped")

    @cached_property
    def counted_reports(self) -> list[Json]:
        return next((call.json["reports"] for call in self.of("counted", 200)), [])

    @property
    def is_sent_singly(self) -> bool:
        return bool(self.spec["labels"] == SINGLY)

    @cached_property
    def rollouts_once_closed(self) -> list[Call]:
        return [call for call in self.of("rollouts", 200) if call.t0 > self.closed.t1]

    @property
    def counted_rollouts(self) -> list[Json]:
        return next((call.json["rollouts"] for call in self.rollouts_once_closed), [])

    @cached_property
    def redone(self) -> list[Json]:
        """As its result lists them; until there is one, as its team was told or could see."""
        if self.closed_views:
            return self.result.get("redone") or []
        return [call.json for call in self.of("redo", 200)] + list(self._unanswered_redos())

    def _unanswered_redos(self) -> Iterator[Json]:
        """Those that took effect all the same, as a generation shows that no answer has named.

        Each may have taken the shards that any request with no answer named, or whose workers it named.
        """
        answered = self.of("redo", 200)
        known, told = {call.json["generation"] for call in answered}, [call.sent for call in answered]
        asked = [call for call in self.of("redo") if call.sent not in told and not 400 <= call.status < 500]
        for view in self.running if asked else ():
            requests = [call.sent for call in asked if call.t0 < view.t1]
            workers = {worker for request in requests for worker in request.get("workers", [])}
            for generation in set(range(1, view.json["progress"]["generation"] + 1)) - known:
                shards = [shard for request in requests for shard in shards_of(request.get("shards", []))]
                shards += [one.shard for one in self.sent if workers & workers_of(one.report, one.worker)]
                known.add(generation)
                yield {"generation": generation, "shards": runs_of(shards)}

    @cached_property
    def _least_generations(self) -> dict[int, int]:
        in_order = sorted(self.redone, key=lambda redo: redo["generation"])
        return {shard: redo["generation"] for redo in in_order for shard in shards_of(redo["shards"])}

    def comes_last(self, sent: Sent, rival: Json) -> bool:
        """Whether it may be a redone worker's report of an earlier generation, which any other's beats."""
        if rival["worker"] == sent.worker:
            return False
        named = (call for call in self.of("redo") if sent.worker in call.sent.get("workers", []))
        begun = (call.json["generation"] if call.status == 200 else len(self.redone) for call in named)
        return generation_of(sent.report) < max(begun, default=0)

    @property
    def planned(self) -> int:
        """The rollouts that every shard must have, or 0."""
        return 0 if self.spec.get("max_rollouts_per_shard") else self.spec["rollouts_per_shard"] or 0

    @property
    def most_rollouts(self) -> int:
        return int(self.spec.get("max_rollouts_per_shard") or self.spec["rollouts_per_shard"])

    def unscored(self, report: Json) -> int:
        """The report's rollouts with no score, whether it says so or just falls short of the plan."""
        return int(max(report.get("unscored", 0), self.planned - report.get("n", self.planned)))

    def is_void(self, report: Json) -> bool:
        """In the end, whatever it was when it was sent."""
        return bool(generation_of(report) < self._least_generations.get(report["shard"], 0))


class History:
    def __init__(self, calls: list[Call]) -> None:
        self.doomed: dict[str, JobHistory] = {}
        for call in calls:
            if call.job and call.job.endswith(DOOMED):
                self.doomed.setdefault(call.job, JobHistory(call.job)).calls.append(call)
        self.calls = calls = [call for call in calls if call.job not in self.doomed]
        self.jobs: dict[str, JobHistory] = {}
        for call in calls:
            if call.wrong:
                continue
            if call.op in BATCHES:
                receipt = call.receipt
                codes = {one["index"]: one["code"] for one in receipt["refused"]} if receipt else {}
                for index, report in enumerate(call.sent[BATCHES[call.op]]):
                    fate = codes.get(index, "saved") if receipt else None
                    if call.op == "report":
                        self._job(report["job"]).sent.append(Sent(report, call.sent["worker"], call, fate))
                    else:
                        self._job(report["job"]).singles.append(Sent(report, report["worker"], call, fate))
            elif call.op == "list" and call.status == 200:
                for row in call.json["jobs"]:
                    if not row["id"].endswith(DOOMED):
                        self._job(row["id"]).listings.append((call, row))
            elif call.job:
                self._job(call.job).calls.append(call)

    def _job(self, job: str) -> JobHistory:
        return self.jobs.get(job) or self.jobs.setdefault(job, JobHistory(job))

    def noted(self, op: str) -> list[Call]:
        return [call for call in self.calls if call.op == op]

    @cached_property
    def faults(self) -> list[Call]:
        return self.noted("fault")

    @cached_property
    def skew_s(self) -> float:
        """How far the nodes' clocks were seen to differ, from the times at which they accepted jobs."""
        least, most = -inf, inf
        for job in (job for job in self.jobs.values() if job.views and job.of("put")):
            accepted = datetime.fromisoformat(job.views[0].json["accepted_at"]).timestamp()
            least, most = max(least, accepted - job.views[0].t1), min(most, accepted - job.first_start("put"))
        return max(least - most, 0)

    @cached_property
    def had_older_release(self) -> bool:
        return any(note.sent.get("is_older") for note in self.noted("start"))

    def accepted_before(self, when: float) -> set[str]:
        return {job.id for job in self.jobs.values() if job.views and job.views[0].t1 < when}

    def closed_before(self, when: float) -> set[str]:
        return {job.id for job in self.jobs.values() if job.closed_views and job.closed.t1 < when}


def read_calls(paths: Iterable[Path]) -> Iterator[Call]:
    for path in paths:
        texts: dict[str, str] = {}
        try:
            with gzip.open(path) as lines:
                for entry in map(msgspec.json.decode, lines):
                    entry["text"] = texts.setdefault(entry.pop("body"), entry.get("text"))
                    yield Call(**entry)
        except (OSError, EOFError, KeyError, TypeError, msgspec.DecodeError) as error:
            raise Invalid(f"{path} is not the whole record of a load: {error}") from None


def workers_of(report: Json, worker: str) -> set[str]:
    return {worker, *report.get("others", ())}


def generation_of(report: Json) -> int:
    return int(report.get("generation", 0))


def shards_of(ranges: Ranges) -> list[int]:
    return [shard for low, high in ranges for shard in range(low, high + 1)]


def runs_of(shards: Iterable[int]) -> Ranges:
    ranges: Ranges = []
    for shard in sorted(set(shards)):
        if ranges and ranges[-1][1] == shard - 1:
            ranges[-1][1] = shard
        else:
            ranges.append([shard, shard])
    return ranges
