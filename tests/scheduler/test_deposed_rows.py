"""What a new leader decides stays right when the one replica with its predecessor's last rows comes back."""

from clippool.model.draws import Stage
from clippool.model.note import Note
from clippool.model.spec import StoredSpec
from clippool.protocol.consensus.state import State
from clippool.protocol.job.outcome import conclude
from clippool.protocol.messages import Copy
from clippool.protocol.reports.drawn import STILL_RUNNING, drawn_of
from clippool.protocol.reports.values import Entry, Reports
from tests.protocol.drawn import sealed_of
from tests.scheduler.store import Job
from tests.scheduler.test_first_draws import fleet
from tests.scheduler.test_first_draws import steady as steady_shards
from tests.scheduler.world import World, steady


def lone_replica(job, now):
    replica = Job(job.id, job.token, job.spec, None, 0)
    replica.rows, replica.runners = dict(job.rows), job.runners
    for _, *part in job.unsaved:
        replica.save(*part, now)
    return replica


def healed(stale, current):
    """The draws of a real replica that had the stale table, once it has had a copy of the current one."""
    entry, states = Entry(stale.id, StoredSpec.of(stale.spec), 0, 1), [State(lambda _: None) for _ in "ab"]
    own, theirs = (
        state.merge(Copy(1, entry, [], Reports(draws=job.draws()), Note(), 0, adopted=epoch), 0)
        for state, job, epoch in zip(states, (stale, current), (1, 2), strict=True)
    )
    states[0].take(theirs.copy(states[1].names, 0), 0)
    return own.table.draws.bare()


def test_a_job_counts_one_version_if_its_first_score_turns_up_after_its_worker_has_gone():
    world = World(steady(3), turn_s=0.05)
    old, job = world.worker(code="old"), world.submit(4)
    world.until(lambda: world.starts)
    job.can_save = False
    world.until(lambda: any(row.stage == Stage.SCORED for _, rows, *_ in job.unsaved for row in rows))
    replica = lone_replica(job, world.now)
    old.die()
    world.worker(code="new")
    job.can_save = True
    world.new_leader()
    world.finish()
    sealed = sealed_of(job.spec, Reports(draws=healed(replica, job)))
    assert len(conclude(sealed, 3).job.result.task_versions) == 1


def test_a_score_counts_if_a_lost_leaders_grant_turns_up_in_a_shard_that_a_generator_began():
    world = fleet([1], "generator", steady_shards(2))
    job = world.submit(1, 4, max_running=1)
    world.run(1)
    world.kill(0, is_replaced=False)
    world.join(2, "rollout")
    world.until(lambda: job.lost)
    world.run(0.5)
    world.until(lambda: any(row.stage == Stage.GRANTED for _, rows, *_ in job.unsaved for row in rows))
    replica = lone_replica(job, world.now)
    world.new_leader()
    world.finish()
    assert len(drawn_of(healed(replica, job).array, STILL_RUNNING).counted) == 4
