"""Holds every decision that any replica learns, and what the replicas hold, against the promises."""

from collections import Counter
from functools import partial

import numpy as np

from clippool.model.spec import key_of
from clippool.protocol.job.closing import EXPECT_S
from clippool.protocol.placement.partitions import partition_of
from clippool.protocol.reports.values import Closed, Entry
from clippool.stopping import order_of
from tests.seeded.loop import Violation
from tests.seeded.story import Redone, Story, require


class Decisions(list):
    """Tells of each one as it is added. A client can read it from then on, before the driver's next flush."""

    def __init__(self, on_decided):
        self._on_decided = on_decided

    def append(self, decided):
        super().append(decided)
        self._on_decided(*decided)

    def __iadd__(self, more):
        for decided in more:
            self.append(decided)
        return self


class Oracle:
    def __init__(self, world):
        self.stories = {}
        self._world = world
        self._last_run = {}  # by reducer's name
        world.on_start = self._watch

    def add(self, job_id, submission, forerunner=None):
        story = self.stories[key_of(job_id)] = Story(job_id, submission, self._world.now, forerunner)
        return story

    def open_stories(self):
        return [story for story in self.stories.values() if story.entry and not story.closed]

    def _watch(self, process):
        reducer = process.reducer
        reducer.replica.out.decided = Decisions(partial(self._on_decided, process))
        earlier, self._last_run[process.name] = self._last_run.get(process.name), reducer
        if earlier and not process.machine.is_spoiled:
            self._check_disk_is_trusted(earlier, reducer)

    def _check_disk_is_trusted(self, earlier, reducer):
        """A sound disk that is taken for blank uses up the one loss that the cluster can bear."""
        partition_map = self._world.map
        for partition in earlier.replica.recovered:
            since = partition_map.placement(partition).kept_since(reducer.name)
            was_kept = earlier.replica.map.placement(partition).kept_since(reducer.name) == since
            is_current = since is not None and was_kept and earlier.replica.recovered[partition] >= since
            if is_current and not reducer._history.disk(partition, since, ""):
                raise Violation(f"sound disk distrusted: {reducer.name}, for partition {partition}")

    def _on_decided(self, process, key, value):
        story = self.stories[key]
        if not process.loop.alive:
            return
        if isinstance(value, Closed):
            if not story.closed:
                self._on_closed(story, value)
            require(value == story.closed, "changed result", story, "was closed twice")
        elif job := process.reducer.state.jobs.get(key):
            for step, decision in enumerate([job.entry, *job.redos]):
                if step == len(story.decisions):
                    require(not story.closed, "changed result", story, "was reopened")
                    story.decisions.append(decision)
                    (self._on_entry if isinstance(decision, Entry) else self._on_redo)(story, decision)
                promise = "changed redo" if step else "lost job"
                require(
                    decision == story.decisions[step], promise, story, f"has two decisions at step {step}"
                )

    def _on_entry(self, story, entry):
        self._world.trace(f"DECIDED {story.id}: accepted")
        story.entry, story.accepted_at = entry, self._world.now
        require(story.submits, "wrong refusal", story, "was accepted, though a 429 ruled out every submit")
        if old := story.forerunner:
            late = {report.shard for report, at in old.late if at < story.submitted_at}
            left_out = {
                report.shard for report in old.candidates() if report.is_by(story.spec.without_workers)
            }
            story.inherited = (old.kept | late) - left_out - set(story.spec.without_shards or ())
            self._world.counts["jobs with from_job"] += 1
            self._world.counts["late reports taken over"] += len(late & story.inherited)

    def _on_redo(self, story, redo):
        self._world.trace(f"DECIDED {story.id}: {redo}")
        self._world.counts["redos" if redo.request else "seals lifted"] += 1
        shards = {shard for first, last in redo.shards for shard in range(first, last + 1)}
        if not redo.request:
            require(not shards, "wrong redo", story, "voids shards that nobody asked for")
            return
        require(
            redo.request not in [one.request for one in story.redone], "wrong redo", story, "was repeated"
        )
        asked, workers, _ = story.redo_requests[redo.request]
        reports = story.candidates()
        theirs = {report.shard for report in reports if report.is_by(workers)}
        require(set(asked) <= shards <= {*asked, *theirs}, "wrong redo", story, redo)
        story.redone.append(Redone(redo.request, shards, self._world.now))
        if story.plain_closes:
            story.close_named.add(len(story.redone))

    def _on_closed(self, story, closed):
        job, result, now = closed.job, closed.job.result, self._world.now
        self._world.trace(f"DECIDED {story.id}: {job.status} by {result.closed_by} {result.counted}")
        require(story.entry, "lost job", story, "closed before it was accepted")
        story.closed, story.closed_at = closed, now
        cause, counted, spec = result.closed_by, set(result.counted), story.spec
        self._world.counts[f"jobs {job.status}"] += 1
        self._world.counts[f"closed by {cause}"] += 1
        scored = [one.rollout_coverage for one in (result, *result.metrics.values())]
        wanted = set(range(spec.shards))
        if cause == "stopped":
            wanted = set(order_of(job.spec)[: result.stop.shards].tolist())
        suffices = min(len(counted) / spec.shards, *scored) >= spec.min_coverage * (len(wanted) / spec.shards)
        is_justified = {
            "all_shards": suffices and len(counted) == spec.shards,
            "map_ended": suffices and len(story.redone) in story.close_named,
            "inferred": suffices and (spec.close == "auto"),
            "cancelled": "cancel" in story.asked,
            "deadline": True,
            "stopped": suffices and result.stop and np.ptp(result.interval) <= 2 * spec.stop.half_width,
        }
        require(is_justified[cause], "wrong status", story, f"closed by {cause}")
        is_early = cause == "deadline" and now < story.accepted_at + spec.deadline_s
        require(not is_early, "early deadline", story, f"after {now - story.accepted_at:.3f} s")
        if cause == "map_ended" and story.expect is not None and now < story.asked["close"] + EXPECT_S:
            has_all = (
                len(counted) >= story.expect
                if isinstance(story.expect, int)
                else counted >= set(story.expect)
            )
            require(has_all, "early close", story, f"expected {story.expect}")
        status = "cancelled" if cause == "cancelled" else "final" if suffices else "incomplete"
        require(job.status == status, "wrong status", story, f"is {job.status} with {len(counted)} shards")
        require((result.estimate is None) == (status != "final"), "wrong status", story, "and estimate")
        require(set(result.missing) == wanted - counted, "wrong status", story, "missing")
        past_stop = sorted(set(range(spec.shards)) - wanted)
        is_split = sorted([*result.skipped, *result.unused]) == past_stop
        require(is_split, "wrong status", story, "skipped and unused")
        listed = [(one.generation, set(one.shards)) for one in result.redone]
        require(
            listed == list(enumerate((one.shards for one in story.redone), 1)), "changed redo", story, listed
        )
        lost = story.owed() - story.kept
        require(not lost, "lost saved report", story, f"shards {sorted(lost)}")

    def voters(self, story):
        """The reducers that vote for the job in the ledger's latest epoch."""
        partition_map, partition = self._world.map, partition_of(story.key)
        for slot in partition_map.placement(partition).slots:
            reducer = getattr(self._world.processes.get(slot.reducer), "reducer", None)
            if reducer and reducer.replica.recovered.get(partition) == partition_map.tenure(slot):
                yield reducer

    def check_voters(self):
        """Any quorum can decide the job's next step, so nothing may be missing from a quorum."""
        for story in self.stories.values():
            if not story.entry:
                continue
            owed, lacking = story.owed(), Counter()
            for reducer in self.voters(story):
                job = reducer.state.jobs.get(story.key)
                if story.key in reducer.state.unarchived or story.key in reducer.ports.archive:
                    continue
                if job and (job.step > len(story.decisions) or (story.closed and job.register.accepted)):
                    owed = set()
                    lacking.clear()
                    break
                lacking["changed result"] += bool(story.closed)
                lacking["lost job"] += not job or not (job.entry or job.register.accepted)
                if not story.closed:
                    held = job and job.entry
                    in_vote = story.inherited if job and not held and job.register.accepted else set()
                    lacking.update(s for s in owed - in_vote if not held or not job.table.has(s))
            quorum = self._world.map.placement_of(story.key).quorum
            for what in [what for what, voters in lacking.items() if voters >= quorum]:
                promise = what if isinstance(what, str) else "lost saved report"
                require(False, promise, story, f"is missing from a quorum of voters ({what})")

    def lacks_a_copy(self, story, name):
        """Whether this reducer is without the closed job's result or its counted reports."""
        reducer = self._world.processes[name].reducer
        if job := reducer.state.jobs.get(story.key):
            return not job.register.accepted
        if waiting := reducer.state.unarchived.get(story.key):
            return waiting.reports is None and bool(story.closed.counted)
        archive = reducer.ports.archive
        has_reports = archive.index("counted").get(story.key) is not None or not story.closed.counted
        return story.key not in archive or story.key in archive.corrupt_keys() or not has_reports
