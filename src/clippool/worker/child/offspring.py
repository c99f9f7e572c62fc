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
import signal
import subprocess
import sys
import traceback
from collections.abc import Callable
from functools import wraps
from typing import Any

from clippool.worker.child.run import Run, current_run
from clippool.worker.killing import descendants_of, kill_all

_SIGNALS = signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGKILL
_SIGNALLED = {code for number in _SIGNALS for code in (-number, 128 + number)}  # the second is a shell's
_LAST_PLAIN_ARGUMENT = 8  # `Popen` takes those that choose a group after it


class Command:
    def __init__(self, popen: "subprocess.Popen[Any]") -> None:
        self.pid = popen.pid
        self.popen = popen
        self.is_signalled = False  # by its own rollout
        self.wrapper: asyncio.subprocess.Process | None = None  # what the team holds, under asyncio
        self.process: multiprocessing.process.BaseProcess | None = None  # or under `multiprocessing`

    @property
    def has_exited(self) -> bool:
        return self.popen.returncode is not None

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


def watch_commands() -> None:
    """Call it once."""
    make_popen, make_wrapper = subprocess.Popen.__init__, asyncio.subprocess.Process.__init__
    system, start = os.system, multiprocessing.process.BaseProcess.start

    @wraps(make_popen)
    def popen_in_group(popen: Any, *arguments: Any, **options: Any) -> None:
        if not (run := current_run()) or len(arguments) > _LAST_PLAIN_ARGUMENT:
            return make_popen(popen, *arguments, **options)
        if not any(
            map(options.get, ("start_new_session", "preexec_fn"))
        ):  # a group's leader could not call `setsid`
            options["process_group"] = options.get("process_group") or 0
        make_popen(popen, *arguments, **options)
        _adopt(run, Command(popen))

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


def _adopt(run: Run, command: Command) -> Command:
    with run.journal.lock:
        earlier = run.offspring or []
        run.is_doubtful = is_doubtful(run)
        run.offspring = [*(one for one in earlier if not one.has_exited or one.signal_group(0)), command]
    return command


def _noting_signals(kill: Callable[[int, int], None]) -> Callable[[int, int], None]:
    @wraps(kill)
    def noted(pid: int, number: int, /) -> None:
        if number and (run := current_run()) and run.offspring:
            targets = {abs(pid)}
            with contextlib.suppress(OSError):
                targets.add(os.getpgid(pid))
            for command in run.offspring:
                command.is_signalled |= command.pid in targets
        kill(pid, number)

    return noted


def is_doubtful(run: Run) -> bool:
    """Whether one of its commands was ended by another's signal, which may be on its way to the worker."""
    commands = run.offspring or ()
    return run.is_doubtful or any(
        one.popen.returncode in _SIGNALLED and not one.is_signalled for one in commands
    )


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
        elif has_left_calls:
            spared.append(command)
    run.offspring = spared or None
