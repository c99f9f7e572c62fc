"""Fleets of uneven workers, of which the first few may score wrongly."""

from dataclasses import dataclass
from typing import NamedTuple

from tests.cell.fleet import Run
from tests.cell.world import World


class Findings(NamedTuple):
    caught_after: int  # a broken worker's draws that had begun when all were convicted, or 0
    wrongly_convicted: int
    most_evidence: float  # against any sound worker
    draws: int


@dataclass(frozen=True)
class Fleet:
    keeps: float = 1  # the share of its passes that a broken worker reports
    broken: int = 1
    slots: tuple[int, ...] = (16, 32, 8, 16, 64, 24, 16, 8, 32, 16, 4, 48)
    slownesses: tuple[float, ...] = ()  # by default at random, up to 2.5
    rollouts: int = 30_000
    per_shard: int = 10
    sigma: float = 0.5
    wave_s: float = 0  # between waves of three workers, which spare the first three

    def run(self, seed):
        def task(held, random):
            passes = random.random() < rates[held.shard]
            seconds = random.lognormvariate(0, self.sigma) * (0.5 if passes else 2.5)
            return Run(seconds, (passes and (held.worker not in broken or random.random() < self.keeps),))

        def preempt():
            for worker in random.sample([one for one in world.workers[3:] if one.is_alive], 3):
                worker.die()
                world.worker(worker.slots, slowness=worker.slowness)
            world.at(world.now + self.wave_s, preempt)

        world = World(task, seed, is_checked=False, turn_s=0.1)
        random, shards = world.random, self.rollouts // self.per_shard
        rates = [random.betavariate(1.2, 0.8) for _ in range(shards)]
        slownesses = self.slownesses or [2.5 ** random.random() for _ in self.slots]
        fleet = [world.worker(slots, slowness=one) for slots, one in zip(self.slots, slownesses, strict=True)]
        broken = fleet[: self.broken * (self.keeps < 1)]
        names = {one.info.name for one in broken}
        job, most, found = world.submit(shards, self.per_shard), 0, set()
        if self.wave_s:
            world.at(world.now + self.wave_s, preempt)
        while not (job.over_at or (is_caught := names and names <= found)):
            world.run(0.3)
            found = {one.worker for one, _ in world.convictions}
            accounts = world.cell._state.accounts
            most = max(
                [
                    most,
                    *(accounts.level[row] for (name, _), row in accounts.rows.items() if name not in names),
                ]
            )
        own = sum(one.worker in broken for one in world.starts) // self.broken
        return Findings(own * bool(is_caught), len(found - names), most, len(world.starts))
