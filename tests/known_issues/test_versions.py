"""An open bug of jobs that are tied to one version of the code. `proofs/leaders.pml` shows it too."""

from clippool.model.draws import Stage, merged
from clippool.protocol.job.outcome import conclude
from clippool.protocol.reports.values import Reports
from tests.known_issues.test_bounds import known
from tests.protocol.drawn import sealed_of
from tests.scheduler.store import Job
from tests.scheduler.world import World, steady


@known("a job whose draws were all given up is free again, but one replica may have a score of theirs")
def test_a_job_counts_one_version_if_its_first_score_turns_up_after_its_worker_has_gone():
    world = World(steady(3), turn_s=0.05)
    old, job = world.worker(code="old"), world.submit(4)
    world.until(lambda: world.starts)
    job.can_save = False
    world.until(lambda: any(row.stage == Stage.SCORED for _, rows, *_ in job.unsaved for row in rows))
    replica = Job(job.id, job.token, job.spec, None, 0)  # the only one that the first leader still reached
    replica.rows, replica.runners = dict(job.rows), job.runners
    for _, *part in job.unsaved:
        replica.save(*part, world.now)
    old.die()
    world.worker(code="new")
    job.can_save = True
    world.new_leader()
    world.finish()
    draws = merged(job.draws(), replica.draws())
    assert len(conclude(sealed_of(job.spec, Reports(draws=draws)), 3).job.result.task_versions) == 1
