import os
import shutil
import uuid
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

import clippool
from clippool.node.local import LocalCluster

# Their tests are long and share no fixture, so they may run side by side. Any other file runs in one process.
SPREAD_OUT = {"test_chaos.py", "test_operations.py", "test_packaging.py", "test_planted.py", "test_seeded.py"}


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if item.path.name not in SPREAD_OUT:
            item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}.{item.path.stem}"))


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Three nodes that many tests share: use job ids of your own, and inject no faults."""
    with LocalCluster(tmp_path_factory.mktemp("cluster"), reducers=1) as running:
        yield running


@pytest.fixture
def client(cluster):
    with clippool.Client(cluster.urls, cluster.token) as client:
        yield client


@pytest.fixture
def name():
    """A job id that no other test uses."""
    return uuid.uuid4().hex


@pytest.fixture(autouse=True)
def spools(tmp_path_factory):
    """Where this test's programs have their default spools, so that no other hears of their leftovers."""
    with TemporaryDirectory(dir=tmp_path_factory.getbasetemp(), ignore_cleanup_errors=True) as folder:
        os.environ["CLIPPOOL_SPOOLS"] = folder
        yield Path(folder)


def pytest_sessionfinish():
    shutil.rmtree(clippool.program.folder, ignore_errors=True)  # what tests gave up on purpose
