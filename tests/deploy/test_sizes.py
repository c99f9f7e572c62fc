"""A node's reducers, cores and memory."""

import math
import os
import subprocess
import sys

import pytest
from msgspec.structs import replace

from clippool.model import cgroups
from clippool.model.cluster import Node
from clippool.model.spare_cores import map_on_spare_cores
from clippool.node.config import default_reducers
from clippool.server.processor import SystemProcessor
from tests.deploy.mounts import run_a_job
from tests.node.harness import cli
from tests.security.lab import Lab

GIB = 2**30


@pytest.fixture
def set_groups(tmp_path, monkeypatch):
    def write(own, files):
        for name, text in (files | {"own": own}).items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(f"{text}\n")

    monkeypatch.setattr(cgroups, "OWN_GROUPS", tmp_path / "own")
    monkeypatch.setattr(cgroups, "MOUNT", tmp_path)
    return write


V1 = "4:memory:/docker/1\n2:cpu,cpuacct:/docker/1\n0::/"


@pytest.mark.parametrize(
    ("own", "files", "cores", "memory"),
    [
        ("0::/", {"cpu.max": "150000 100000", "memory.max": GIB}, 1.5, GIB),
        ("0::/", {"cpu.max": "max 100000", "memory.max": "max"}, math.inf, math.inf),
        (
            "0::/a/b",
            {"a/cpu.max": "5 10", "a/b/cpu.max": "20 10", "a/memory.max": 9, "a/b/memory.high": 7},
            0.5,
            7,
        ),
        (
            V1,
            {"cpu/cpu.cfs_quota_us": 30, "cpu/cpu.cfs_period_us": 10, "memory/memory.limit_in_bytes": 8},
            3,
            8,
        ),
        (V1, {"cpu/docker/1/cpu.cfs_quota_us": -1, "cpu/docker/1/cpu.cfs_period_us": 10}, math.inf, math.inf),
    ],
)
def test_the_least_limit_of_a_group_and_those_above_it_counts(set_groups, own, files, cores, memory):
    assert (cgroups.cpu_limit(), cgroups.open_shards_that_fit(10**9, 1)) == (math.inf, 10**9)
    set_groups(own, files)
    assert (cgroups.cpu_limit(), cgroups.memory_limit()) == (cores, memory)


def test_forks_keep_to_a_cpu_quota(set_groups):
    set_groups("0::/", {"cpu.max": "100000 100000"})
    assert set(map_on_spare_cores(lambda _: os.getpid(), range(8), about_s=60)) == {os.getpid()}


@pytest.mark.parametrize(("kills_group", "said"), [(1, "MemoryError"), (0, "")])
@pytest.mark.integration
def test_the_process_that_pools_fails_alone_where_the_kernel_would_kill_the_node(
    tmp_path, set_groups, kills_group, said
):
    stat = f"anon {GIB}\nfile {GIB}\nshmem 0"
    set_groups("0::/", {"memory.max": GIB + 2**26, "memory.oom.group": kills_group, "memory.stat": stat})
    program = (
        "import pathlib; from clippool.server import offload; groups = offload.cgroups;"
        f"groups.MOUNT = pathlib.Path({str(tmp_path)!r}); groups.OWN_GROUPS = groups.MOUNT / 'own';"
        "offload._fail_before_the_group_is_killed(); bytes(2**25); print('fits'); bytes(2**27)"
    )
    done = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True)
    assert (done.stdout, "".join(done.stderr.split()[-1:])) == ("fits\n", said)


def test_reducers_share_their_nodes_limits(set_groups):
    set_groups("0::/", {"cpu.max": "50000 100000", "memory.max": 2 * GIB})
    node = Node(name="n1", host="a.example", port=7400, reducers=2, ledger=True)
    assert (default_reducers(1), SystemProcessor(node, [node]).cores) == (1, 0.25)
    assert [cgroups.open_shards_that_fit(wanted, 2) for wanted in (50, 10**9)] == [50, 2**21]


@pytest.mark.integration
def test_an_edit_of_reducers_is_refused_even_on_an_empty_disk(tmp_path):
    with Lab(tmp_path) as lab:
        settings = lab.config.settings
        for end in lab.stop, lab.wipe:
            end("n1")
            lab.config.save(replace(settings, nodes=[replace(one, reducers=2) for one in settings.nodes]))
            assert "Put 1 back" in cli("node", lab.dir, "--name", "n1", code=1).stderr
            lab.config.save(settings)
            lab.start("n1")
            lab.wait_healthy()
        with lab.client() as client:
            run_a_job(client)
