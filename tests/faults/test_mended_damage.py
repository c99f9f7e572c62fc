"""Real processes: damage that was mended, from parity or from the other replicas, is not counted again."""

import shutil

import pytest

from clippool.simulate.chaos.stage import Stage
from clippool.storage.folder import DiskFolder
from clippool.storage.store import SegmentStore
from tests.node.harness import eventually
from tests.plain_http import Api

pytestmark = pytest.mark.integration

SAID = {"parity": "will be copied from its parity", "replicas": "will be copied from another replica"}
JOBS = 20


def readable(archive, copy):
    """How many results a copy of this disk gives by itself, with no parity."""
    shutil.rmtree(copy, ignore_errors=True)
    try:
        shutil.copytree(archive / "results", copy)
    except shutil.Error:  # a file was replaced meanwhile
        return 0
    store = SegmentStore(DiskFolder(copy))
    keys = [key for one in store.index.partitions() for key in store.index.entries(one)[0].tolist()]
    return sum(map(bool, store.read_many(keys)))


@pytest.mark.parametrize("source", SAID)
def test_two_mended_disks_do_not_count_as_lost_at_the_next_start(tmp_path, source):
    def mend(name, at):
        archive, log = cluster.data_dir(name) / "reducer-0" / "archive", cluster.log_path(name)
        alone = Api(cluster)
        alone.urls = [cluster.url(name)]
        eventually(lambda: readable(archive, tmp_path / "copy") == JOBS, "the results to be archived")
        with max(archive.glob("results/*.data")).open("r+b") as file:
            file.seek(at)
            file.write(bytes(4096))
        assert SAID[source] in eventually(
            lambda: alone("GET", "/v1/jobs?limit=500") and "is damaged" in (said := log.read_text()) and said
        )
        eventually(lambda: readable(archive, tmp_path / "copy") == JOBS, "the disk to be mended")
        stage.wait_healthy()
        assert [one for one, words in SAID.items() if words in log.read_text()] == [source]
        assert {job: alone.read(job) for job in results} == results

    stage = Stage(tmp_path / "cluster", reducers=1)
    with stage.running():
        cluster, api, results = stage.cluster, Api(stage.cluster), {}
        if source == "replicas":  # a link to nowhere, or the scrub would make the parity again
            for name in cluster.names:
                shutil.rmtree(
                    parity := cluster.data_dir(name) / "reducer-0" / "archive" / "parity" / "results"
                )
                parity.symlink_to(tmp_path / "nowhere")
        for _ in range(JOBS):
            api.save(job := api.submit(20), range(20))
            results[job] = api.closed(job)
        api.save(open_job := api.submit(10), range(9))
        mend("n1", 4096)
        mend("n2", 16384)
        cluster.stop(*cluster.names)
        cluster.start(*cluster.names)
        stage.wait_healthy()
        assert not any("counts as lost" in cluster.log_path(name).read_text() for name in cluster.names)
        api.save(open_job, [9])
        assert {job: api.closed(job) for job in results} == results
