"""Scripted schedules, for orders of events that chance seldom gives. The same oracle judges them.

Each also asserts that its events really happened, in `expect`. Jobs are led by `n0` until a script says so.
"""

import asyncio
import math
from collections import Counter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from clippool.dispatch.claiming import Claims
from clippool.model.causes import Cause
from clippool.model.censoring import MIN_AGE_S
from clippool.model.draws import ADOPTION_FORMAT, Stage
from clippool.protocol.consensus.proposer import Proposer
from clippool.protocol.placement.partitions import node_of
from clippool.scheduler.silence import RESTART_LEASE_S
from clippool.wire.fleet import Happened
from tests.seeded.fakes import Weather
from tests.seeded.tasks.history import TASK, History
from tests.seeded.tasks.nodes import leaders_of

GOSSIP = "Fingerprints", "Reconcile"
SYNC_S = 0.02  # for a write to reach its disk


def losses(rows):
    """Less the copies that were stopped since an earlier draw had been scored, which no result lists."""
    scored = {(row.story.id, row.rollout): row.draw for row in reversed(rows) if row.stage == Stage.SCORED}
    listed = (row for row in rows if row.draw <= scored.get((row.story.id, row.rollout), row.draw))
    return Counter(row.cause for row in listed if row.stage == Stage.LOST and row.cause != Cause.OVERDUE)


class GrantArrivesAfterItsDenial(History):
    async def unfold(self):
        await self.begin(2, 0.5)
        late = self.workers[0].held_up = []
        await asyncio.sleep(0.6)
        self.workers[0].held_up = None
        self.power_off("n0")
        await self.until(lambda: self.verdicts(Stage.DENIED))
        for answer in late:
            self.workers[0].loop.call_soon(self.workers[0].answered, *answer)
        self.power_on("n0")

    def expect(self, rows):
        assert any(row.stage == Stage.DENIED and not row.run for row in rows)
        assert not losses(rows)


class WorkerIsLateToANewLeader(History):
    async def unfold(self):
        await self.begin(1, 3, shards=2, gate=2)
        self.lead("n1")
        await self._faults.worker_stalls(self.workers[0], 1.5)

    def expect(self, rows):
        assert not losses(rows)


class LeaderHoldsAnOldHello(History):
    """A leader greets the workers and is cut off. They go back to the first one, and get more grants."""

    async def unfold(self):
        await self.begin(3, 2, shards=12, gate=2)
        leaders = self._world.processes["n1/0"].reducer.scheduling.leaders
        with self.dropping("Claim", by="n1"), self.dropping("Claim", "Write", to="n1"):
            self._faults.steer(lambda name: "n0/0" if name == "n0/0" else "n1/0")
            await self.until(lambda: TASK in leaders and len(leaders[TASK].scheduler.statuses(0)) == 3)
            await asyncio.sleep(0.2)
            self._faults.steer(lambda name: "n1/0" if name == "n1/0" else "n0/0")
            await self.more_scores(8)
            await asyncio.sleep(0.02)
        with self.dropping("Claim", by="n0"):
            await self.until(lambda: leaders[TASK].jobs.token_of(self.story.id))
            await asyncio.sleep(0.3)

    def expect(self, rows):
        assert not losses(rows)


class TwoLeadersAlternate(History):
    async def unfold(self):
        await self.begin(6, 0.5, shards=24)
        since = self._world.now
        await self._faults.two_leaders(None, 4)
        own = (one for own in self.story.verdicts.values() for one in own)
        self.leaders = {one.leader for one in own if one.at > since + 0.5}
        self.saved = sum(since + 2 < run.forgotten_at <= self._world.now for run in self.story.runs.values())

    def expect(self, rows):
        assert len(self.leaders) > 1
        assert self.saved


class LeaderKeepsMoving(History):
    async def unfold(self):
        await self.begin(4, 2, shards=16)
        await self._faults.leader_keeps_moving(None, 15)

    def expect(self, rows):
        assert len({one.leader for own in self.story.verdicts.values() for one in own}) > 3
        assert not losses(rows)


class GateStallsPastTheLease(History):
    gate = 1

    async def unfold(self):
        await self.begin(4, 3, gate=self.gate)
        self._faults.steer(lambda _: None if self.gate == 0 else "n0/0")
        (loop := self._world.processes[f"n{self.gate}/0"].loop).paused = True
        await asyncio.sleep(9)
        loop.resume()

    def expect(self, rows):
        assert not losses(rows)


class LeaderStallsPastTheLease(GateStallsPastTheLease):
    gate = 0


class GrantResurfacesAtTheSeal(History):
    """Grants reach only the leader's own replica. Another leader makes them again, for other workers."""

    async def unfold(self):
        await self.begin(3, 1, shards=12)
        with self.dropping(*GOSSIP):
            with self.dropping("Write"):
                self._fleet.add(shape=(1, 16))
                await self.until(lambda: len(self.only_on_n0(Stage.GRANTED)) > 2)
                self.lone = self.only_on_n0(Stage.GRANTED)
                await asyncio.sleep(SYNC_S)
                self.stop("n0")
            await self.until(lambda: self.lone & self.story.runs.keys())
            await self.seal_without("n1", returning="n0")

    def expect(self, rows):
        assert any(row.run and (row.rollout, row.draw) in self.lone for row in rows)


class ScoreIsOnOneDiskAtATakeover(History):
    """The next leader reads that disk, and the seal does not."""

    async def unfold(self):
        await self.begin(3, 1, shards=12, gate=1)
        with self.dropping("Fingerprints"):
            with self.dropping("Write"):
                await self.until(lambda: self.only_on_n0(Stage.SCORED))
                self.stop("n2")
                self.lead("n1")
                await self.until(lambda: leaders_of(self._world, TASK) == [self._world.processes["n1/0"]])
            await asyncio.sleep(1)
            await self.seal_without("n0", returning="n2")

    def expect(self, rows):
        assert not losses(rows)


class ScoresOnOneDiskReturnAfterTheirReruns(History):
    """A worker's last scores reach one replica, which is then away until their reruns have been scored."""

    async def unfold(self):
        await self.begin(1, 0.2, shards=4, slots=8, close="hold")
        with self.dropping("Write", *GOSSIP):
            await self.until(lambda: len(self.only_on_n0(Stage.SCORED)) > 3)
            await asyncio.sleep(SYNC_S)
            self.workers[0].die()
            self.stop("n0")
        self._fleet.add(shape=(1, 8), gate=1)
        await self.until(lambda: self.verdicts(Stage.LOST))
        await self.until(lambda: len({at for at, _ in self.verdicts(Stage.SCORED)}) == self.story.rollouts)
        await asyncio.sleep(2)
        self.power_on("n0")
        await self._recover()
        await asyncio.sleep(3)
        await self._teams.close(self.story)

    def expect(self, rows):
        assert (
            sum(row.stage == Stage.LOST and row.run.ended_as(Happened.SCORED) for row in rows if row.run) > 3
        )


class LossesOnOneDiskReturnWhileTheirDrawsRun(History):
    """A leader gives up living workers, and saves that on its own replica. Another adopts their draws."""

    async def unfold(self):
        self.lead("n0")
        await asyncio.sleep(1)
        self.workers = [self._fleet.add(shape=(1, 8), gate=1, slowness=40)]
        self.story = await self._teams.submit({"shards": 1, "rollouts_per_shard": 8, "redundancy": "none"}, 1)
        await self.until(lambda: sum(bool(run.begun) for run in self.story.runs.values()) == 8)
        self._fleet.add(shape=(1, 1), gate=0)  # or the leader would think that it had gone deaf itself
        await asyncio.sleep(1)
        with self.dropping("Write", "Letters", "Claim", *GOSSIP, by="n0"), self.dropping("Letters", to="n0"):
            await self.until(lambda: self.only_on_n0(Stage.LOST))
            self.lone = self.only_on_n0(Stage.LOST)
            await asyncio.sleep(SYNC_S)
            self.stop("n0")
        self.lead("n1")
        await self.until(lambda: self.lone <= self.story.open_in.keys())
        self.power_on("n0")
        await self._recover()
        await asyncio.sleep(3)
        self.lead("n2")
        await asyncio.sleep(3)
        await self._teams.cancel(self.story)

    def expect(self, rows):
        assert any(row.stage == Stage.GRANTED and (row.rollout, row.draw) in self.lone for row in rows)
        assert not losses(rows)


class UpgradeEndsUnderALeader(History):
    """Its replicas have adopted nothing, and from then on they take no write unless they have."""

    async def unfold(self):
        await self._recover()
        self._world.change_map(lambda latest: replace(latest, known_format=ADOPTION_FORMAT - 1).hold())
        await self.begin(3, 1, shards=12)
        assert self.adopted() == {0}
        self._world.change_map(lambda latest: latest.end_hold())
        await self.until(lambda: 0 not in self.adopted())

    def adopted(self):
        return {job.table.draws.adopted for job in self.replicas()}

    def expect(self, rows):
        assert not losses(rows)


class ClaimIsLeftHalfDoneInAnIdleJob(History):
    """A replica promises a leader that then dies, and copies rows. Reads need it once another is down."""

    async def unfold(self):
        await self.begin(1, 0.2, shards=2, close="hold")
        with self.dropping("Write", *GOSSIP, to="n1"):
            await self.until(lambda: len(self.story.ends) == self.story.rollouts)
            await asyncio.sleep(1)
            (behind := self.replicas()[1].table.draws).promise(9)
        await self.until(lambda: not behind.is_sure)
        self.stop("n2")
        await asyncio.sleep(1)
        self.progress = (await self._teams.read(self.story)).progress
        self.power_on("n2")
        await self._teams.close(self.story)

    def expect(self, rows):
        assert self.progress.rollout_coverage == 1


class PassingLeaderAdoptsAJobThatIsOver(History):
    """It dies before it says so again, and the job's own leader has nothing left to write."""

    async def unfold(self):
        await self.begin(1, 0.2, shards=2)
        with patch.object(Proposer, "_review", lambda *_, **__: None):
            await self.until(lambda: all(job.ending.is_over for job in self.replicas()))
            await self._world.call(lambda reducer: Claims(reducer).claim(self.story.entry), "n1/0")
        await self.until(lambda: self.story.closed)

    def expect(self, rows):
        assert self.story.closed.job.result.closed_by == "all_shards"


class FirstDrawEndsAfterItsCopy(History):
    async def unfold(self):
        await self.begin(4, 0.3, shards=12, slots=8, redundancy="replicate:2")

    def expect(self, rows):
        assert max(Counter(row.rollout for row in rows if row.stage == Stage.SCORED).values()) == 2


class WorkerReturnsAfterItWasGivenUp(History):
    async def unfold(self):
        await self.begin(3, 1, shards=16)
        await self._faults.worker_stalls(self.workers[0], 9)

    def expect(self, rows):
        assert any(row.stage == Stage.LOST and row.run and row.run.is_acknowledged for row in rows)


class ZoneTakesTheLeaderAndWorkers(History):
    async def unfold(self):
        await self.begin(12, 2, shards=16, slots=2)
        await asyncio.sleep(2)
        for worker in self.workers[::3]:
            worker.die()
        self.power_off("n0")
        await asyncio.sleep(10)
        self.power_on("n0")

    def expect(self, rows):
        assert set(losses(rows)) == {Cause.PREEMPTED}
        assert any(row.cause == Cause.PREEMPTED and row.seconds > 2 * MIN_AGE_S for row in rows)


class CancelRacesABatch(History):
    spec = {}  # noqa: RUF012

    async def unfold(self):
        await self.begin(3, 0.5, shards=12, **self.spec)
        self._world.weather = Weather(held=("Write",), spares_heartbeats=True)
        await self.more_scores()
        await self.end_it()
        await self.until(lambda: self.story.reading)
        self._world.weather = Weather()
        self.second = await self._teams.resume(self.story)

    async def end_it(self):
        await self._teams.cancel(self.story)

    def expect(self, rows):
        assert any(row.stage == Stage.GRANTED for row in rows)
        assert self.second.closed.job.status == "final"
        assert any(one.lost for one in self.second.reading.counted)


class DeadlineRacesABatch(CancelRacesABatch):
    spec = {"deadline_s": 2}  # noqa: RUF012

    async def end_it(self):
        pass


class BanRacesABatch(CancelRacesABatch):
    async def end_it(self):
        self.banned = next(run.worker.name for run in self.story.runs.values() if run.is_acknowledged)
        await self._teams.ban(self.story, self.banned)
        await self.more_scores()
        await self._teams.cancel(self.story)

    def expect(self, rows):
        assert any(row.is_void for row in rows)
        assert self.banned not in {one.worker for one in self.second.reading.counted}


class PartitionLacksAQuorumAndTheLeaderDies(History):
    nodes = 5

    async def unfold(self):
        await self.begin(4, 1, shards=8, gate=0)
        away = [node for node in self._nodes_of(self.story) if node != "n0"][:2]
        while len(set(away).intersection(self._nodes_of(other := await self._small_job()))) > 1:
            await self._teams.cancel(other)
        self.power_off(*away)
        await self.until(lambda: other.closed)
        self.other, self.was_open = other, not self.story.closed
        self.power_off("n0")
        await asyncio.sleep(1)
        self.power_on("n0", *away)

    def _nodes_of(self, story):
        return [node_of(name) for name in self._world.map.placement_of(story.key).reducers]

    async def _small_job(self):
        return await self._teams.submit({"shards": 4, "rollouts_per_shard": 8}, 0.5)

    def expect(self, rows):
        assert self.was_open
        assert self.other.closed.job.status == "final"
        assert not losses(rows)


class AllNodesRestartAndSomeWorkersNeverReturn(History):
    async def unfold(self):
        await self.begin(4, 3, shards=6)
        self.power_off(*self._world.machines)
        self.workers[0].die()
        await asyncio.sleep(8)
        self.power_on(*self._world.machines)

    def expect(self, rows):
        assert set(losses(rows)) == {Cause.UNACCOUNTED}
        assert {row.worker for row in rows if row.cause == Cause.UNACCOUNTED} == {self.workers[0]}


class LeadersKeepChangingAfterAllNodesRestart(AllNodesRestartAndSomeWorkersNeverReturn):
    """None leads for as long as a worker whose ages are forgotten is awaited."""

    async def unfold(self):
        await super().unfold()
        for node in "n1", "n2", "n0", "n1":
            await asyncio.sleep(RESTART_LEASE_S / 3)
            assert not self.verdicts(Stage.LOST) or node == "n1"
            self.lead(node)
        assert self.verdicts(Stage.LOST)


class OneReplicaMissesWritesAndAnotherRestarts(History):
    """`n1` has old ages and `n2` has newer scores. A new leader reads those two."""

    async def unfold(self):
        await self.begin(2, 1, shards=12, gate=0, slots=12)
        with self.dropping("Write", *GOSSIP, to="n1"):
            await self.more_scores(12)
            await asyncio.sleep(0.05)
            self.workers[0].die()
            self.stop("n0", "n2")
        await self.read_them()
        self.power_on("n0")

    async def read_them(self):
        self.power_on("n2")
        await self.until(lambda: self.verdicts(Stage.LOST))

    def expect(self, rows):
        assert any(row.worker is self.workers[0] and row.stage in (Stage.LOST, Stage.GRANTED) for row in rows)


class SealReadsOldAgesAndNewerScores(OneReplicaMissesWritesAndAnotherRestarts):
    async def read_them(self):
        with self.dropping("Claim", *GOSSIP):
            self.power_on("n2")
            await self._teams.cancel(self.story)


class OldWriteArrivesAfterACopyOfNewerScores(OneReplicaMissesWritesAndAnotherRestarts):
    async def unfold(self):
        await self.begin(2, 1, shards=12, gate=0, slots=12)
        with self.dropping("Write", to="n1") as late:
            await self.more_scores(12)
            self.workers[0].die()
            old = late[: len(late) // 2]
            await asyncio.sleep(0.2)
            self.workers[1].loop.paused = True  # replicas compare only a job that is quiet
            await self.until(lambda: not self.only_on_n0(Stage.SCORED))
            self.workers[1].loop.resume()
            for send in old:
                send()
            await asyncio.sleep(SYNC_S)
            self.stop("n0", "n2")
        await self.read_them()
        self.power_on("n0")


class SlowWorkerIsFound(History):
    async def unfold(self):
        await self.begin(5, 0.3, shards=60, slots=12, min_coverage=1)
        self.workers[0].slowness = 40
        await self.until(lambda: self.verdicts(Stage.LOST))
        self.workers[0].slowness = 1

    def expect(self, rows):
        assert set(losses(rows)) == {Cause.SLOW_WORKER}
        assert {row.worker for row in rows if row.cause == Cause.SLOW_WORKER} == {self.workers[0]}


class JobClosesWithoutAnOverdueDraw(History):
    async def unfold(self):
        await self.begin(1, 0.1, shards=24, slots=16, min_coverage=0.9)
        self._fleet.add(shape=(1, 1), slowness=1e4)

    def expect(self, rows):
        assert any(row.cause == Cause.OVERDUE for row in rows)
        assert self.story.closed.job.status == "final"


class LinkIsCutOneWay(History):
    """Each node has a worker of twelve tasks, whose leaders are where the nodes' own views put them."""

    cut = (("n0", "n1"),)

    async def unfold(self):
        self._fleet.tasks = tasks = [f"t:f{number}" for number in range(12)]
        one_draw = {"shards": 1, "rollouts_per_shard": 1, "redundancy": "none"}
        self.stories = [await self._teams.submit(one_draw | {"task": task}, 1) for task in tasks]
        self._world.cuts.update(self.cut)
        workers = [self._fleet.add(shape=(1, 12), gate=gate) for gate in range(3)]
        await asyncio.sleep(8)
        for task in tasks:
            [process] = (
                one for one in self._world.processes.values() if task in one.reducer.scheduling.leaders
            )
            assert len(
                process.reducer.scheduling.leaders[task].scheduler.statuses(process.loop.time())
            ) == len(workers)
        assert all(story.closed for story in self.stories)
        self._world.cuts.subtract(self.cut)

    def expect(self, rows):
        assert all(sum(bool(run.begun) for run in one.runs.values()) == 1 for one in self.stories)
        assert not losses(rows)


class LinkIsCutBothWays(LinkIsCutOneWay):
    cut = ("n0", "n1"), ("n1", "n0")


class LastRolloutHangsPastTheDeadline(History):
    """The scores that the job has saved give it its coverage."""

    min_coverage, status = 0.9, "final"

    async def unfold(self):
        self._fleet.add(shape=(1, 1)).hangs_from = 9
        spec = {"shards": 1, "rollouts_per_shard": 10, "redundancy": "none", "rollout_timeout_s": 100}
        self.story = await self._teams.submit(
            spec | {"deadline_s": 9, "min_coverage": self.min_coverage}, 0.2
        )
        await self.until(lambda: self.story.closed)

    def expect(self, rows):
        result, scores = (
            self.story.closed.job.result,
            [row.scores[0] for row in rows if row.stage == Stage.SCORED],
        )
        assert (self.story.closed.job.status, result.closed_by) == (self.status, "deadline")
        assert (result.unscored, result.rollout_coverage) == (1, pytest.approx(0.9))
        assert result.estimate == (pytest.approx(sum(scores) / 9) if self.status == "final" else None)


class LastRolloutHangsPastTheDeadlineAndIsNeeded(LastRolloutHangsPastTheDeadline):
    min_coverage, status = 0.95, "incomplete"


class LiarIsConvicted(History):
    async def unfold(self):
        await self.begin(5, 0.2, shards=100, slots=8, close="hold")
        (liar := self.workers[0]).lie = 0.0
        reducers = [one.reducer for one in self._world.processes.values()]
        await self.until(lambda: all(one.replica.rulings.verdicts for one in reducers))
        self._oracle.convictions[liar.name] = self._world.now
        await self.until(lambda: all(run.forgotten_at < math.inf for run in self.story.runs.values()))
        await asyncio.sleep(1)
        await self._teams.close(self.story)

    def expect(self, rows):
        assert self.story.closed.job.result.convicted_workers == [self.workers[0].name]


class JobStopsAtItsGoalAcrossATakeover(History):
    async def unfold(self):
        await self.begin(3, 0.5, shards=200, stop={"half_width": 0.15})
        self.power_off("n0")
        await asyncio.sleep(3)
        self.power_on("n0")

    def expect(self, rows):
        assert self.story.closed.job.result.closed_by == "stopped"
        assert len({row.rollout for row in rows}) < self.story.rollouts / 2


HISTORIES = {name: one for name, one in globals().items() if History in getattr(one, "__mro__", ())[1:]}
