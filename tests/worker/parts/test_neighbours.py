"""A declared score is earned only by a rollout's own failure, and that failure stops no other rollout."""

import os
import signal
from pathlib import Path

import psutil
import pytest

from clippool.wire.fleet import Do
from tests.worker.parts.rig import rig_of

pytestmark = pytest.mark.integration

DECLARED = {"on_error": {"": 0.0}}

# A job's `params` are the body of its function.
ANY = """
import concurrent.futures, contextlib, io, re, resource

pool, kept = concurrent.futures.ThreadPoolExecutor(2), []

async def until(name):
    while not os.path.exists(name):
        await asyncio.sleep(0.01)

def wait(name):
    while not os.path.exists(name):
        time.sleep(0.01)

async def call(function, *arguments):
    function(*arguments)

def body(rollout, kind):
    rollout.set_uri(str(os.getpid()))
    lines, made = [f"{kind} f(rollout):", *rollout.params.splitlines(), "return 1"], {}
    exec("\\n ".join(lines), globals(), made)
    return made["f"](rollout)

@clippool.rollout
async def run(rollout):
    return await body(rollout, "async def")

@clippool.rollout
def plain(rollout):
    return body(rollout, "def")
"""
PLAIN = ("my_eval:plain",)
HOG = "re.match('(a*)*b', 'a' * 60)"  # never ends, and keeps the interpreter's lock


def is_gone(pid):
    return not psutil.pid_exists(int(pid))


async def test_however_an_async_rollout_ends_itself_that_is_its_own_failure_alone():
    ways = [
        "sys.exit(0)",
        "raise KeyboardInterrupt",
        "raise GeneratorExit",
        "raise asyncio.CancelledError",
        "asyncio.current_task().cancel(); await asyncio.sleep(1)",
        "(task := asyncio.create_task(asyncio.sleep(9))).cancel(); await task",
        "await asyncio.gather(call(sys.exit, 1))",
        "await asyncio.to_thread(sys.exit, 1)",
        "asyncio.get_running_loop().stop(); await asyncio.sleep(0.01); 1 / 0",
        "bytearray(2**60)",
        "sys.stdout.close(); os.close(1); 1 / 0",
    ]
    async with rig_of(ANY) as rig:
        neighbour = await rig.started(rig.add(params="await until('go'); print('done')"))
        for way in ways:
            assert await rig.ended(rig.add(params=way)) == ["FAILED ERROR"], way
            assert await rig.ended(rig.add(params="print('well')")) == ["SCORED"], way
        Path("go").touch()
        assert await rig.ended(neighbour) == ["SCORED"]


@pytest.mark.parametrize("concurrency", [1, 4])
async def test_a_plain_rollout_that_exits_fails_and_its_process_goes_on(concurrency):
    async with rig_of(ANY, concurrency, tasks=PLAIN) as rig:
        rows = rig.add(params="sys.exit(0)") + rig.add(params="raise KeyboardInterrupt")
        rows += rig.add(params="if not (pid := os.fork()): sys.exit(3)\nreturn os.waitpid(pid, 0)[1] >> 8")
        assert await rig.ended(rows) == ["FAILED ERROR", "FAILED ERROR", "SCORED"]
        assert len({row.uri for row in rows}) == 1 and rows[2].scores == (3,)


@pytest.mark.parametrize(
    "victim, other",
    [
        ("await until('never')", "for task in asyncio.all_tasks() - {asyncio.current_task()}: task.cancel()"),
        (
            "kept.append(asyncio.create_task(until('never'))); await kept[0]",
            "with contextlib.suppress(TimeoutError): await asyncio.wait_for(kept[0], 0.01)",
        ),
        (
            "await until('go'); open('went', 'w'); print(1)",
            "sys.stdout = io.StringIO(); sys.stdout.close(); open('go', 'w'); await until('went')",
        ),
        (
            "await until('go'); open('go')",
            "resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200)); open('go', 'w')\n"
            "with contextlib.suppress(OSError): kept.extend(open('go') for _ in range(200))",
        ),
        (
            "await until('go'); bytearray(2**28)",
            "kept.append(b'x' * 2**28); size = int(open('/proc/self/statm').read().split()[0]) * 4096\n"
            "resource.setrlimit(resource.RLIMIT_AS, (size + 2**27,) * 2); open('go', 'w')",
        ),
        ("await until('go'); open('/dev/full', 'wb', 0).write(b'.')", "open('go', 'w')"),
    ],
    ids=["cancelled", "shared task", "closed output", "files", "memory", "full disk"],
)
async def test_an_error_that_a_neighbour_or_the_machine_caused_is_a_lost_draw(victim, other):
    async with rig_of(ANY) as rig:
        rows = await rig.started(rig.add(params=victim))
        assert await rig.ended(rows + rig.add(params=other)) == ["LOST ERROR", "SCORED"]
        await rig.ended(rig.add(params="pass"))
        assert await rig.ended(rig.add(params="print(open('my_eval.py'), len(bytes(2**28)))")) == ["SCORED"]


@pytest.mark.parametrize(
    "tasks, waits, crash, outcome",
    [
        (("my_eval:run",), "await until", "os.abort()", "FAILED CRASHED"),
        (PLAIN, "wait", "os._exit(0)", "FAILED CRASHED"),
        (PLAIN, "wait", "os.abort()", "LOST CRASHED"),  # nothing says which thread did it
        (("my_eval:run",), "await until", "os.kill(os.getpid(), 9)", "LOST CRASHED"),  # as for want of memory
    ],
)
async def test_a_crash_loses_its_neighbours_but_no_finished_score_or_waiting_grant(
    tasks, waits, crash, outcome
):
    async with rig_of(ANY, 2, tasks=tasks) as rig:
        rows = await rig.started(rig.add(params=f"print('secret'); {waits}('never')"))
        rows += (
            rig.add(params="pass") + rig.add(params=f"print('last words'); {crash}") + rig.add(params="pass")
        )
        assert await rig.ended(rows) == ["LOST CRASHED", "SCORED", outcome, "SCORED"]
        assert rows[2].uri == rows[0].uri != rows[3].uri
        assert "last words" in rows[2].trace and "secret" not in rows[2].trace


@pytest.mark.parametrize("block", ["time.sleep(1000)", HOG, "await asyncio.gather(call(time.sleep, 1000))"])
async def test_a_blocked_loop_times_out_only_its_holder(block):
    async with rig_of(ANY) as rig:
        sound = "await until('go'); await asyncio.sleep(0.1)"
        rows = await rig.started(rig.add(3, params=sound, timeout_s=1.5, cleanup_s=2))
        rows += rig.add(params=f"open('go', 'w'); {block}", timeout_s=2, cleanup_s=2)
        assert await rig.ended(rows) == ["SCORED"] * 3 + ["FAILED TIMEOUT"]


async def test_a_rollout_that_only_slept_through_a_block_is_excused_nothing():
    async with rig_of(ANY) as rig:
        rows = await rig.started(rig.add(params="await asyncio.sleep(2.4)", timeout_s=2))
        assert await rig.ended(rows + rig.add(params="time.sleep(1)")) == ["FAILED TIMEOUT", "SCORED"]


async def test_a_thread_that_freezes_its_process_is_the_one_that_times_out():
    async with rig_of(ANY, tasks=PLAIN) as rig:
        rows = await rig.started(rig.add(params="wait('go')", timeout_s=2, cleanup_s=0))
        rows += rig.add(params=HOG, timeout_s=0.5, cleanup_s=0)
        assert await rig.ended(rows) == ["LOST CRASHED", "FAILED TIMEOUT"]


async def test_a_process_that_stood_still_times_nothing_out():
    async with rig_of(ANY) as rig:
        pause = "subprocess.Popen(f'kill -STOP {os.getpid()}; sleep 2; kill -CONT {os.getpid()}', shell=True)"
        rows = rig.add(params=f"process = {pause}\nwhile process.poll() is None: await asyncio.sleep(0.05)")
        rows[0].timeout_s = 1.5
        assert await rig.ended(rows) == ["SCORED"]


async def test_calls_that_hang_in_threads_cost_other_rollouts_nothing_and_their_process_goes():
    async with rig_of(ANY, 64) as rig:
        hung = rig.add(40, "await asyncio.to_thread(time.sleep, 1000)", timeout_s=0.5, cleanup_s=0.5)
        assert set(await rig.ended(hung)) == {"FAILED TIMEOUT"}
        assert await rig.ended(rig.add(params="await asyncio.to_thread(int)", timeout_s=5)) == ["SCORED"]
        await rig.until(lambda: is_gone(hung[0].uri))


async def test_waiting_for_a_shared_pool_that_others_have_used_up_earns_no_declared_score():
    in_pool = "await asyncio.get_running_loop().run_in_executor(pool, {})"
    async with rig_of(ANY) as rig:
        hung = await rig.started(rig.add(2, in_pool.format("time.sleep, 1000"), timeout_s=0.5, cleanup_s=0.2))
        rows = rig.add(params=in_pool.format("int"), timeout_s=0.5)
        assert await rig.ended(hung + rows) == ["FAILED TIMEOUT", "FAILED TIMEOUT", "LOST TIMEOUT"]
        await rig.until(lambda: is_gone(hung[0].uri))
        assert await rig.ended(rig.add(params=in_pool.format("int"), timeout_s=5)) == ["SCORED"]


@pytest.mark.parametrize(
    "leak",
    ["threading.Thread(target=time.sleep, args=[1000], daemon=True).start()", "kept.append(b'x' * 2**22)"],
    ids=["threads", "memory"],
)
async def test_a_process_that_keeps_gathering_is_replaced(leak):
    async with rig_of(ANY, 2) as rig:
        rows = rig.add(120, leak)
        assert set(await rig.ended(rows)) == {"SCORED"}
        await rig.until(lambda: is_gone(rows[0].uri))


@pytest.mark.parametrize("seats", [64, None], ids=["spare seats", "none"])
async def test_a_spoilt_process_is_replaced_and_only_the_rollout_that_spoilt_it_fails(seats):
    check = "if kept: raise RuntimeError('the device is in a bad state')"
    async with rig_of(ANY, 1) as rig:
        rig.leader.seats = seats
        await rig.ended(rig.add(params=check))
        rows = rig.add(params=f"kept.append(1)\n{check}", **DECLARED)
        rows += rig.add(12, f"await asyncio.sleep(0.05)\n{check}", **DECLARED)
        first, *others = await rig.ended(rows)
        assert first == "FAILED ERROR" and set(others) == {"LOST ERROR", "SCORED"}


async def test_a_failure_that_is_kept_back_does_not_age():
    async with rig_of(ANY, 1) as rig:
        await rig.ended(rows := rig.add(3, "raise RuntimeError", **DECLARED))
    assert {row.kept_back.name for row in rows} == {"ERROR"}
    assert max(max(row.age_s, row.seconds) for row in rows) < 0.4


async def test_a_rollout_that_ends_its_own_subprocess_is_not_doubted():
    async with rig_of(ANY) as rig:
        rows = rig.add(params="(helper := subprocess.Popen(['sleep', '99'])).terminate(); helper.wait()")
        assert await rig.ended(rows) == ["SCORED"] and not rows[0].kept_back


PIN = "os.sched_setaffinity(os.getpid(), [min(os.sched_getaffinity(0))])\n"
SPIN = "busy = [subprocess.Popen('while :; do :; done', shell=True) for _ in range(8)]\n"
WORK = "end = time.thread_time() + 0.2\nwhile time.thread_time() < end: pass"
needs_linux = pytest.mark.skipif(not os.path.exists("/proc/self/schedstat"), reason="needs Linux's figures")


@needs_linux
@pytest.mark.parametrize(
    "tasks, waits, work",
    [
        (("my_eval:run",), "await until", WORK),
        (PLAIN, "wait", WORK),
        (PLAIN, "wait", f"subprocess.run([sys.executable, '-S', '-c', {'import time' + chr(10) + WORK!r}])"),
    ],
    ids=["task", "thread", "command"],
)
async def test_a_neighbours_subprocesses_that_take_the_cores_earn_no_declared_score(tasks, waits, work):
    async with rig_of(ANY + PIN, 2, tasks=tasks) as rig:
        rig.add(params=f"{SPIN}open('busy', 'w'); {waits}('never')")
        await rig.until(Path("busy").exists)
        [outcome] = await rig.ended(rows := rig.add(params=work, timeout_s=1))
        assert outcome in ("SCORED", "LOST TIMEOUT") and rows[0].seconds > 1
        assert await rig.ended(rig.add(params=f"{waits}('never')", timeout_s=0.5)) == ["FAILED TIMEOUT"]


@needs_linux
async def test_a_rollout_whose_own_subprocesses_take_the_cores_times_out():
    async with rig_of(ANY + PIN, 2) as rig:
        rows = rig.add(params=SPIN + "await until('never')", timeout_s=0.5)
        assert await rig.ended(rows) == ["FAILED TIMEOUT"]


async def test_an_error_that_a_new_process_meets_again_is_the_rollouts_own():
    async with rig_of(ANY, 1) as rig:
        rows = rig.add(12, "await asyncio.sleep(0.1); raise ValueError('no credit')", **DECLARED)
        await rig.ended(rows)
        assert {row.outcome for row in rows if row.uri != rows[0].uri} == {"FAILED ERROR"}


@pytest.mark.parametrize("concurrency, fails", [(1, "rollout.shard % 3"), (32, "rollout.shard < 40")])
async def test_rollouts_that_often_fail_by_themselves_all_get_the_declared_score(concurrency, fails):
    async with rig_of(ANY, concurrency) as rig:
        outcomes = await rig.ended(rig.add(60, f"if {fails}: raise ValueError", **DECLARED))
        assert (outcomes.count("FAILED ERROR"), outcomes.count("SCORED")) == (40, 20)


@pytest.mark.parametrize("is_checked", [True, False])
@pytest.mark.parametrize("is_hidden, earlier_s", [(True, 0.1), (False, 0.1), (False, 1.5)])
async def test_a_signal_that_reaches_a_subprocess_first_earns_no_score(is_checked, is_hidden, earlier_s):
    """It is hidden if native code has taken the process's handler."""
    async with rig_of(ANY, 1, tasks=PLAIN) as rig:
        hide = "import ctypes; ctypes.CDLL(None).signal(15, 1)\n" * is_hidden
        command = "['env', '--default-signal', 'sh', '-c', 'echo $$ > new; mv new pid; exec sleep 1000']"
        body = f"{hide}try: subprocess.run({command}, check={is_checked})\nfinally: open('ended', 'w')"
        rows = rig.add(params=body, **DECLARED)
        await rig.until(Path("pid").exists)
        everyone = [psutil.Process(int(Path("pid").read_text())).ppid(), rig.worker._witness._pid]
        os.kill(int(Path("pid").read_text()), signal.SIGTERM)
        await rig.until(Path("ended").exists)
        frames = rig.leader.frames
        await rig.until(lambda: rig.leader.frames >= frames + earlier_s / rig.leader.beat_s)
        for pid in everyone:
            os.kill(pid, signal.SIGTERM)
        rig.worker.drain()
        assert await rig.ended(rows) == ["LOST PREEMPTED"]


@pytest.mark.parametrize(
    "tasks, body",
    [
        (PLAIN, "subprocess.run(COMMAND + 'wait', shell=True)"),
        (PLAIN, "subprocess.run(COMMAND, shell=True)"),
        (PLAIN, "os.system(COMMAND)"),
        (PLAIN, "subprocess.Popen(COMMAND + 'wait', shell=True, start_new_session=True); wait('pid')"),
        (PLAIN, "subprocess.run(COMMAND, shell=True); os.abort()"),
        (PLAIN, "subprocess.run(COMMAND, shell=True, start_new_session=True); os.abort()"),
        (
            PLAIN,
            "subprocess.Popen(COMMAND + 'wait', shell=True, preexec_fn=os.setsid); wait('pid'); os.abort()",
        ),
        (("my_eval:run",), "await (await asyncio.create_subprocess_shell(COMMAND + 'wait')).wait()"),
        (("my_eval:run",), "await asyncio.to_thread(subprocess.run, COMMAND + 'wait', shell=True)"),
    ],
)
async def test_a_rollouts_subprocesses_end_with_it(tasks, body):
    async with rig_of(ANY + "COMMAND = 'sleep 1000 & echo $! > new; mv new pid; '", 1, tasks=tasks) as rig:
        await rig.ended(rig.add(params=body, timeout_s=0.7))
        pid = int(Path("pid").read_text())
        await rig.until(lambda: is_gone(pid) or psutil.Process(pid).status() == "zombie")


async def test_a_server_that_one_rollout_starts_for_all_lives_on():
    async with rig_of(ANY) as rig:
        start = "kept.append(subprocess.Popen(['sleep', '99']))\n"
        await rig.ended(
            rig.add(params=start + "kept.append(await asyncio.create_subprocess_exec('sleep', '99'))")
        )
        rows = rig.add(params="await asyncio.sleep(0.5); assert kept[0].poll() is kept[1].returncode is None")
        assert await rig.ended(rows) == ["SCORED"]


async def test_a_failure_keeps_its_uri_error_traceback_and_last_output_within_the_limits(capfd):
    async with rig_of(ANY) as rig:
        body = "print('é' * 99999); print('step', 2)\nrollout.set_uri('s3://x')\n"
        rows = rig.add(params=body + "raise KeyError('\\udc80\\n' * 9999)", per_shard=4)
        assert await rig.ended(rows) == ["FAILED ERROR"]
        error, *rest = rows[0].trace.split("\n")
        assert error.startswith("KeyError") and rest[0].startswith("Traceback") and rest[-1] == "step 2"
        assert rows[0].uri == "s3://x"
    assert "\n[job j1, shard 0, rollout 0] step 2\n" in capfd.readouterr().out


@pytest.mark.parametrize("is_closed", [True, False])
async def test_an_output_that_is_closed_or_never_read_fails_no_rollout(is_closed):
    (reader, writer), kept = os.pipe(), os.dup(1)
    os.dup2(writer, 1)
    if is_closed:
        os.close(reader)
    try:
        async with rig_of(ANY) as rig:
            body = "print('x' * 2**22); subprocess.run(['head', '-c', '4000000', '/dev/zero'], check=True)"
            assert await rig.ended(rig.add(3, body, timeout_s=20)) == ["SCORED"] * 3
            os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
            if not is_closed:
                os.close(reader)
    finally:
        os.dup2(kept, 1)


async def test_a_job_that_keeps_crashing_its_process_is_kept_from_other_jobs_until_it_scores():
    async with rig_of(ANY) as rig:
        crashers = rig.add(3, "os.abort()")
        rig.leader.queue.clear()
        for row in crashers:
            neighbour = await rig.started(rig.add(params="await until('never')"))
            rig.leader.queue.append(row)
            await rig.ended([row])
        assert [row.outcome for row in crashers] == ["FAILED CRASHED"] * 2 + ["HANDED_BACK PREEMPTED"]
        assert neighbour[0].kind is None
        rig.leader.order(Do.STOP, neighbour[0])
        await rig.ended(neighbour)
        assert await rig.ended(rig.add(params="pass", id="j1")) == ["SCORED"]
        await rig.started(rig.add(params="await until('never')"))
        assert await rig.ended(rig.add(params="pass", id="j1")) == ["SCORED"]
