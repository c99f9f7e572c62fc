"""Lost draws where a `from_job`, a ban and `seeded` meet, on real workers and nodes."""

from contextlib import closing

import pytest

from tests.worker.crew import TIMEOUT_S, Crew, wait_for
from tests.worker.test_rollouts_on_cluster import SOURCE

pytestmark = [pytest.mark.integration, pytest.mark.slow]


@pytest.mark.parametrize("how", ["ban", "without_workers"])
@pytest.mark.parametrize("rollouts", [2, 3])
def test_a_sound_workers_lost_draw_outlasts_a_from_job_without_its_stand_in(cluster, tmp_path, how, rollouts):
    with closing(Crew(cluster, tmp_path)) as crew:
        (tmp_path / f"{crew.module}.py").write_text(SOURCE)
        crew.hire("a", options=["--concurrency", "2"])  # a shard's rollouts come in any order
        params = {"at": 1, "gate": str(gate := tmp_path / "gate")}
        old = crew.submit(1, params, rollouts_per_shard=2, value_range=(0, 1))
        wait_for(lambda: len(old.rollouts()) == 1 and (0, 1, "a") in crew.attempts())
        crew.workers["a"].kill()
        crew.hire(bad := crew.module)
        assert old.result(TIMEOUT_S).redrawn == {"crashed": 1}
        gate.touch()
        if how == "ban":
            crew.client.ban(bad)
        crew.hire("c")
        without = {} if how == "ban" else {"without_workers": [bad]}
        job = crew.client.submit(f"{old.id}-heir", from_job=old.id, rollouts_per_shard=rollouts, **without)
        result = job.result(TIMEOUT_S)
        assert [one.worker for one in job.rollouts()] == ["a", "c", "c"][:rollouts]
        assert result.redrawn == {"crashed": 1}
