"""Damage to a stopped node's files changes no answer, and the node mends its own disk."""

import pytest

from clippool.simulate.chaos import damage
from clippool.simulate.chaos.site import Site
from clippool.simulate.chaos.stage import Stage

pytestmark = pytest.mark.integration


@pytest.mark.parametrize("target", ["keys", "anywhere"])
def test_a_node_mends_rotten_copies_of_new_jobs_before_it_reports_well(tmp_path, target):
    stage = Stage(tmp_path / "cluster", reducers=1, seed=1)
    site = Site(tmp_path, stage, print)

    def rot(name):
        flips = [damage.flip_bits(path, wanted, stage.draw) for path in damage.files(site.archive(name))]
        assert any(flips) if wanted else flips, "no file has what was to be damaged"
        for log in stage.cluster.data_dir(name).glob("reducer-*/*/*.log"):  # or it would mend from its log
            log.unlink()

    with stage.running():
        site.fill(3)
        wanted = list(damage.spellings(target, stage.some_jobs()))
        site.while_stopped(["n1"], rot)
        site.must_hold_all("n1")
        site.is_whole()
    site.try_copies()
