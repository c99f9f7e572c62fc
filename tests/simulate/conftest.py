import shutil

import pytest

from clippool.node.local import LocalCluster


@pytest.fixture
def cluster(tmp_path_factory):
    """Not the shared one, which would go on doubting a load's liars, such as `w1`, in other tests' jobs."""
    with LocalCluster(tmp_path_factory.mktemp("cluster"), reducers=1) as running:
        yield running
    shutil.rmtree(running.dir)
