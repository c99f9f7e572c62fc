"""These tests see a cluster as a team or an operator does, so they hold whatever is inside it."""

import shutil

import pytest

from clippool.node.local import LocalCluster
from tests.plain_http import Api


@pytest.fixture
def api(cluster):
    return Api(cluster)


@pytest.fixture
def own(tmp_path):
    """A cluster that the test may break."""
    with LocalCluster(tmp_path / "own", reducers=1) as cluster:
        yield cluster
    shutil.rmtree(cluster.dir / "data")
