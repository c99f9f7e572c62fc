"""Reports outlast every process of their program, and a program that ends well leaves nothing behind."""

import asyncio
import json
import os
import random
import subprocess
import sys
from collections import Counter

import pytest

from clippool.client.records import Source, each_record
from clippool.client.spool.report_log import Contents, Identity, Opened, Settled, Taken, pack
from clippool.client.transport.address import Access
from clippool.model.report import packed
from tests.client.fake_node import TOKEN, on_fakes
from tests.client.test_abrupt_ends import ENDINGS, TOGETHER
from tests.client.test_every_report_ends import START
from tests.client.test_lineage import METHODS, pool, run_main
from tests.client.test_reporter import run_python

pytestmark = pytest.mark.integration


async def resend(node, *arguments, token=TOKEN):
    command = [sys.executable, "-c", "from clippool.cli import main; main()", "resend", *arguments]
    env = os.environ | {"CLIPPOOL_URL": node.url, "CLIPPOOL_TOKEN": token}
    return await asyncio.to_thread(
        subprocess.run, command, env=env, capture_output=True, text=True, timeout=120
    )


ALONE = START + 'client.reporter().report_many("j", range(2), 0.5, 10, 20)\n'
KILLED = ALONE + "os.kill(os.getpid(), signal.SIGKILL)"
GROUP = TOGETHER.replace("WAIT_S = 600", "WAIT_S = 0.1").format(ENDINGS["SIGTERM to the group"])
ASYNC = """
import asyncio, os, sys, clippool
async def main():
    clippool.AsyncClient(sys.argv[1], "secret").reporter().report_many("j", range(2), 0.5, 10, 20)
    os._exit(0)
asyncio.run(main())
"""
NO_WAIT = "from clippool.client.api import process; process.CHILDS_WAIT_S = 0"
PROGRAMS = {
    "killed": (KILLED, "", 2),
    "closed in vain": (ALONE + "client.close(0)", "", 2),
    "async": (ASYNC, "", 2),
    **{f"a group, by {method}": (GROUP, method, 2) for method in METHODS},
    "a child and then its parent": (pool("    run_killed_child(), os._exit(0)", at_import=NO_WAIT), "", 4),
    "just after a pool": (pool("    run_pool(), os._exit(0)", at_import=NO_WAIT), "spawn", 4),
    "exits after a pool": (pool("    run_pool()", "connect(timeout=0.2).reporter()", NO_WAIT), "fork", 4),
}


@pytest.mark.parametrize("case", PROGRAMS)
@on_fakes(1)
async def test_reports_outlast_their_program_and_are_sent_only_when_asked(nodes, tmp_path, spools, case):
    (program, method, count), node = PROGRAMS[case], nodes[0]
    node.hold = True
    await run_main(tmp_path, program, node.url, method)
    [folder] = spools.iterdir()
    assert folder.stat().st_mode & 0o077 == 0
    assert not any(TOKEN.encode() in path.read_bytes() for path in folder.iterdir())
    node.hold, node.batches = False, []
    later = await run_python(START + 'client.reporter().report("j", 9, 0.5, 10, 20)', node.url)
    assert f"{count} report(s) of j" in later.stderr and f"clippool resend {folder}" in later.stderr
    listed = json.loads((await resend(node, "--json")).stdout)
    assert (listed, node.shards) == ({"leftovers": [{"folder": str(folder), "jobs": {"j": count}}]}, [9])
    assert (await resend(node, folder)).stdout == f"Saved {count} reports.\n"
    assert (sorted(node.shards), list(spools.iterdir())) == ([*range(count), 9], [])


@on_fakes(2)
async def test_resend_leaves_another_clusters_reports_unless_told(nodes, spools):
    await run_python(KILLED.replace("secret", "another"), nodes[0].url)
    [folder] = spools.iterdir()
    done = await resend(nodes[1], folder)
    assert (done.returncode, nodes[0].url in done.stderr, nodes[1].shards) == (1, True, [])
    assert (await resend(nodes[1], folder, "--any-cluster")).returncode == 0 and nodes[1].shards == [0, 1]


@on_fakes(1)
async def test_a_command_that_a_program_runs_is_another_program(nodes, spools):
    stalled = KILLED.replace("client.reporter()", "sys.setswitchinterval(60); client.reporter()")
    nodes[0].hold = True
    program = START + "import subprocess\nsubprocess.run([sys.executable, '-c', sys.argv[2], sys.argv[1]])\n"
    done = await run_python(program + "client.close(1)", nodes[0].url, stalled)
    assert (done.returncode, done.stderr, len(list(spools.iterdir()))) == (0, "", 1)


POOLS = """
import concurrent.futures, multiprocessing, os, resource, sys
def work(shard):
    import clippool
    clippool.Client(url, "secret").reporter().report("j", shard, 0.5, 10, 20)
url, kind, _, method = sys.argv[1], *sys.argv[2].partition(" ")
{start}
if __name__ == "__main__":
    if kind == "pool":
        with multiprocessing.get_context(method).Pool(2) as pool:
            pool.map(work, range(8))
    elif kind == "executor":
        with concurrent.futures.ProcessPoolExecutor(2, multiprocessing.get_context(method)) as pool:
            list(pool.map(work, range(8)))
    elif kind == "open":
        (pool := multiprocessing.Pool(2)).map(work, range(8))
    elif kind == "joblib":
        import joblib
        joblib.Parallel(2)(map(joblib.delayed(work), range(8)))
    else:
        list(map(work, range(8)))
    {end}
"""
KINDS = ["alone", "open", "joblib", "pool fork", "pool spawn", "executor forkserver"]
STARTS = {
    "aware": "import clippool",
    "unaware": "",
    "no folder": 'os.environ["CLIPPOOL_SPOOLS"] = "/dev/null/none"; import clippool',
    "full": "import clippool; resource.setrlimit(resource.RLIMIT_FSIZE, (400, 400))",
}


@pytest.mark.parametrize("start", STARTS)
@pytest.mark.parametrize("kind", KINDS)
@on_fakes(1)
async def test_a_clean_exit_saves_everything_and_leaves_nothing(
    nodes, tmp_path, spools, kind, start, monkeypatch
):
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")  # which the limit on files' sizes would cut short
    done = await run_main(tmp_path, POOLS.format(start=STARTS[start], end=""), nodes[0].url, kind)
    assert (done.returncode, set(nodes[0].shards), list(spools.iterdir())) == (0, set(range(8)), [])
    assert {line[:15] for line in done.stderr.splitlines()} == (
        set() if "aware" in start else {"cannot spool to"}
    )


@pytest.mark.parametrize("start", ["aware", "no folder", "full"])
@pytest.mark.parametrize("kind", ["joblib", "pool fork", "executor forkserver"])
@on_fakes(1)
async def test_a_childs_refusal_is_raised_in_its_parent(nodes, tmp_path, kind, start, monkeypatch):
    monkeypatch.setenv("PYTHONDONTWRITEBYTECODE", "1")
    nodes[0].refuse = {5: "invalid"}
    program = POOLS.format(start=STARTS[start], end='clippool.Client(url, "secret").close()')
    done = await run_main(tmp_path, program, nodes[0].url, kind)
    assert done.returncode == 1 and "Undelivered: 1 report(s) were refused: j shard 5" in done.stderr


LONG_LIVED = """
reporter = client.reporter()
clippool.client.spool.default_spool.SPARE_BYTES = 2000
def work():
    for first in range(0, 1000, 5):
        reporter.report_many("j", range(first, first + 5), 0.5, 10, 20)
    print(clippool.client.spool.default_spool._file.path.stat().st_size < 9000)
(child := forking.Process(target=work)).start()
child.join()
try:
    reporter.flush()
except clippool.Undelivered as error:
    print(reporter.saved, *(one.shard for one in reporter.late + error.refused))
"""


@on_fakes(1)
async def test_a_childs_file_stays_small_and_its_parent_misses_nothing(nodes):
    nodes[0].refuse = {3: "closed", 7: "invalid", 990: "invalid"}
    assert (await run_python(START + LONG_LIVED, nodes[0].url)).stdout == "True\n997 3 7 990\n"


@pytest.mark.parametrize("seed", range(20))
def test_a_log_holds_what_was_taken_and_not_settled_through_torn_writes_and_rewrites(seed):
    rng, source, held = random.Random(seed), Source("w", ()), []
    data = pack(Opened.of(Identity(1), Access(("http://node",), TOKEN, None), 1, 1))
    for _ in range(200):
        if rng.random() < 0.5:
            new = [packed(1).pack(1, rng.randrange(9), 0, 0, 0, 0, 0, 0, 0) for _ in range(rng.randint(1, 5))]
            held, entry = held + new, pack(Taken(1, source, "", b"".join(new)))
        else:
            gone = [held.pop(rng.choice([0, rng.randrange(len(held))])) for _ in range(min(len(held), 2))]
            entry = pack(Settled(1, source, b"".join(gone), []))
        data += entry[: rng.choice([0, 0, rng.randrange(len(entry))])] + entry
        if rng.random() < 0.05 and held:
            data = b"".join(map(pack, Contents(data).accounts[1].entries()))
    contents, read_to = Contents(), 0
    for end in [*sorted(rng.sample(range(len(data)), 20)), len(data)]:
        read_to += contents.read(data[read_to:end])
    assert Counter(each_record(bytes(contents.accounts[1].unsettled[source]), source)) == Counter(held)
