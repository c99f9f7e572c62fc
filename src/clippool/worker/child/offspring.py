"""Ends a rollout's subprocesses with it.

Each command that a rollout starts gets a process group of its own, which its own subprocesses share. When the
rollout ends, those groups are killed. One is spared if its first process lives and the team's code still
holds its `Popen`, as with a server that the first rollout started for all. A `multiprocessing.Process` is a
command too. Whatever is spared or missed here ends with the task's process, as `killing` has it.
"""

import asyncio.subprocess
import contextlib
import gc
import multiprocessing.process
import os
import re
import signal
import subprocess
import sys
import time
import traceback
from collections.abc import Callable
from functools import wraps
from typing import Any
from weakref import WeakValueDictionary

from clippool.worker.child.run import Run, current_run
from clippool.worker.killing import descendants_of, kill_all, note_owned
from clippool.worker.messages import Keeps

# No fault or limit of a program's own raises these. The second code of each is a shell's.
_SIGNALS = [getattr(signal, f"SIG{name}") for name in ("HUP", "INT", "QUIT", "KILL", "TERM", "USR1", "USR2")]
_SIGNALLED = {code: number for number in _SIGNALS for code in (-number, 128 + number)}
_TIMEOUT = re.compile(
    r"(?:\S*/)?timeout +(?:(?:-[sk]|--signal|--kill-after) +\S+ +|-\S+ +)*(\d*\.?\d+)([smh]?) "
)
_LAST_PLAIN_ARGUMENT = 8  # `Popen` takes those that choose a group after it


class Command:
    def __init__(self, popen: "subprocess.Popen[Any]") -> None:
        self.pid = popen.pid
        self.popen = popen
        self.signals = set[int]()  # that its own rollout has sent it
        self.started_at = time.monotonic()
        self.wrapper: asyncio.subprocess.Process | None = None  # what the team holds, under asyncio
        self.process: multiprocessing.process.BaseProcess | None = None  # or under `multiprocessing`

    @property
    def has_exited(self) -> bool:
        return self.popen.returncode is not None

    @property
    def is_doubtful(self) -> bool:
        """A rollout also orders a kill by running a command under `timeout`, which then kills itself too."""
        if not (number := _SIGNALLED.get(self.popen.returncode)) or number in self.signals:
            return False
        words = getattr(self.popen, "args", ())
        line = " ".join(map(str, words)) if isinstance(words, list | tuple) else str(words)
        if number != signal.SIGKILL or not (limit := _TIMEOUT.match(line)):
            return True
        limit_s = float(limit[1]) * {"m": 60, "h": 3600}.get(limit[2], 1)
        return not 0 < limit_s <= time.monotonic() - self.started_at

    def is_held(self) -> bool:
        """Beside our reference and the argument, and that of `multiprocessing`'s own list."""
        return sys.getrefcount(self.wrapper or self.process or self.popen) > 2 + bool(self.process)

    def is_awaited(self) -> bool:
        """Whether a thread waits for its end, and so holds it only for that."""
        return any(
            frame.f_code.co_name in ("wait", "communicate") and frame.f_locals.get("self") is self.popen
            for last in sys._current_frames().values()
            for frame, _ in traceback.walk_stack(last)
        )

    def signal_group(self, number: int) -> bool:
        """Whether the group still exists. Once it is empty, another process may get its number."""
        with contextlib.suppress(OSError):
            if self.has_exited:
                with contextlib.suppress(ProcessLookupError):
                    os.kill(self.pid, 0)
                    return False
            os.killpg(self.pid, number)
            return True
        return False


_commands = WeakValueDictionary[int, Command]()  # by pid


def watch_commands() -> None:
    """Call it once."""
    make_popen, make_wrapper = subprocess.Popen.__init__, asyncio.subprocess.Process.__init__
    system, start = os.system, multiprocessing.process.BaseProcess.start

    @wraps(make_popen)
    def popen_in_group(popen: Any, *arguments: Any, **options: Any) -> None:
        run = current_run() if len(arguments) <= _LAST_PLAIN_ARGUMENT else None
        may_detach = any(map(options.get, ("start_new_session", "preexec_fn")))
        if run and not may_detach:  # a group's leader could not call `setsid`
            options["process_group"] = options.get("process_group") or 0
        started_at = time.monotonic()
        make_popen(popen, *arguments, **options)
        if may_detach:
            note_owned([popen.pid])
        if run:
            _adopt(run, Command(popen)).started_at = started_at

    @wraps(start)
    def noted_start(process: Any) -> None:
        start(process)
        if (run := current_run()) and not run.journal.is_forked:
            _adopt(run, Command(process._popen)).process = process

    @wraps(make_wrapper)
    def noted_wrapper(wrapper: Any, *arguments: Any) -> None:
        make_wrapper(wrapper, *arguments)
        for command in (run.offspring or ()) if (run := current_run()) else ():
            if command.pid == wrapper.pid:
                command.wrapper = wrapper

    @wraps(system)
    def system_in_group(command: Any) -> int:
        if not current_run():
            return system(command)
        code = subprocess.call(command, shell=True, close_fds=False)
        return -code if code < 0 else code << 8

    subprocess.Popen.__init__ = popen_in_group  # type: ignore[method-assign, assignment]
    asyncio.subprocess.Process.__init__ = noted_wrapper  # type: ignore[method-assign, assignment]
    multiprocessing.process.BaseProcess.start = noted_start  # type: ignore[method-assign, assignment]
    os.system = system_in_group
    os.kill, os.killpg = _noting_signals(os.kill), _noting_signals(os.killpg)
    for function in os.system, os.kill, os.killpg:
        function.__module__ = "os"  # where `pickle` finds it, as for a pool


def _adopt(run: Run, command: Command) -> Command:
    with run.journal.lock:
        earlier, _commands[command.pid] = run.offspring or [], command
        is_doubtful(run)  # before its commands that have exited are forgotten
        run.offspring = [*(one for one in earlier if not one.has_exited or one.signal_group(0)), command]
    return command


def _noting_signals(kill: Callable[[int, int], None]) -> Callable[[int, int], None]:
    @wraps(kill)
    def noted(pid: int, number: int, /) -> None:
        if number:  # a thread with no rollout, such as a timer's, acts for the command's own
            run, targets = current_run(), {abs(pid)}
            with contextlib.suppress(OSError):
                targets.add(os.getpgid(pid))
            for command in filter(None, map(_commands.get, targets)):
                if not run or command in (run.offspring or ()):
                    command.signals.add(number)
        kill(pid, number)

    return noted


def is_doubtful(run: Run) -> bool:
    """Whether a signal that it did not send ended one of its commands. It may be on its way to the worker."""
    run.is_doubtful = run.is_doubtful or any(one.is_doubtful for one in run.offspring or ())
    return run.is_doubtful


def has_lost_a_command(run: Run) -> bool:
    """As `is_doubtful`, but also of a server that it has not waited for. The kernel may kill either."""
    for command in run.offspring or ():
        if not command.wrapper:
            command.popen.poll()
    return is_doubtful(run)


def end_commands(run: Run, is_forced: bool = False) -> None:
    """A stopped rollout may have left calls that hold its commands. Call this again once those have ended."""
    commands: list[Command] = run.offspring or []
    has_left_calls, spared = bool(run.calls) and run.is_stopping, []
    if not is_forced and any(not one.has_exited and one.is_held() for one in commands):
        gc.collect()
    for command in commands:
        if not command.wrapper:
            command.popen.poll()
        if (
            command.has_exited
            or is_forced
            or not command.is_held()
            or (has_left_calls and command.is_awaited())
        ):
            if not (command.signal_group(signal.SIGKILL) or command.has_exited):  # it is in our own group
                kill_all([command.pid, *descendants_of(command.pid)])
            if not command.wrapper:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    command.popen.wait(0.05)
        else:
            spared.append(command)
    if any(not command.process for command in spared):
        run.journal.tell(Keeps())
    run.offspring = spared if has_left_calls else None
