import asyncio
import gc
import os
import shutil
import uuid
from pathlib import Path
from tempfile import TemporaryDirectory

import pytest

import clippool
from clippool.node.local import LocalCluster
from clippool.reducer.contained import STOP_ON_ERROR

pytest_plugins = ["tests.scheduling"]
os.environ[STOP_ON_ERROR] = "1"


@pytest.fixture(scope="session")
def tmp_path_factory(tmp_path_factory):
    """Never the same folder twice. pytest would give a passed test's path to a later test or run, and a
    node's witnesses, which are kept in the machine's memory under that path, would come with it."""
    make = tmp_path_factory.mktemp
    tmp_path_factory.mktemp = lambda name, **options: make(f"{name[:20]}-{uuid.uuid4().hex[:9]}", **options)
    return tmp_path_factory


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


def pytest_collection_finish():
    """Or each full collection of garbage would stop some test for half a second, past its time-outs."""
    gc.collect()
    gc.freeze()


@pytest.fixture
def caplog(caplog):
    gc.collect()  # what earlier tests have left may log as it goes
    return caplog


def pytest_sessionfinish():
    shutil.rmtree(clippool.program.folder, ignore_errors=True)  # what tests gave up on purpose


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup():
    """Inspect replaces `asyncio.run` in its whole process, with one that never closes its loop. One test's
    tasks would so run on in the next. Only a call from within a running loop needs that one."""

    def run(main, **options):
        return (nesting if asyncio._get_running_loop() else asyncio.runners.run)(main, **options)

    if (nesting := asyncio.run).__module__.startswith("nest_asyncio"):
        asyncio.run = run
