"""The process that runs a team's code, so that its crashes and blocked loops never silence the worker.

The parent sends a JSON line for each command, and gets one for each event. A thread of its own reads the
commands, so they are obeyed while the team's code runs.
"""

import contextlib
import hashlib
import importlib
import inspect
import os
import signal
import socket
import sys
import threading
import traceback
from collections.abc import Callable, Mapping, Sequence
from functools import reduce
from typing import Any

import msgspec

from clippool.wire.work import encode
from clippool.worker.commands import Clear, Command, Loaded, Progress, Signalled, Start, Trim
from clippool.worker.notice import Notices
from clippool.worker.running import ManyAtOnce, OneAtATime, Run, form_of
from clippool.worker.scoring import describe

_command = msgspec.json.Decoder(Command).decode


def load(task: str) -> Callable[[Any], Any]:
    module, _, name = task.partition(":")
    function: Callable[[Any], Any] = reduce(getattr, name.split("."), importlib.import_module(module))  # type: ignore[assignment]
    if not callable(function):
        raise TypeError(f"{name} is a {type(function).__name__}, not a function")
    return function


def fingerprint(task: str) -> str:
    """A hash of the source of the task's module, and of the module that defines its function."""
    digest = hashlib.blake2b(digest_size=6)
    for name in dict.fromkeys([task.partition(":")[0], getattr(load(task), "__module__", None) or ""]):
        if path := getattr(sys.modules.get(name), "__file__", None):
            with contextlib.suppress(OSError), open(path, "rb") as source:
                digest.update(source.read())
    return digest.hexdigest()


def _way_to_run(functions: Mapping[str, Callable[[Any], Any]], concurrency: int) -> OneAtATime | ManyAtOnce:
    of_shards = [task for task, function in functions.items() if form_of(function) == "shard"]
    if of_shards and concurrency > 1:
        raise TypeError(
            f"--concurrency needs a function marked @clippool.rollout, and {of_shards[0]} is a shard "
            "function. Use --processes to run several shards at once"
        )
    are_async = not of_shards and all(map(inspect.iscoroutinefunction, functions.values()))
    return ManyAtOnce() if are_async or concurrency > 1 else OneAtATime()


class _Process:
    def __init__(self, parent: socket.socket, tasks: Sequence[str], concurrency: int) -> None:
        self._parent = parent
        self._runs: dict[int, Run] = {}
        self._sending = threading.Condition()
        self._notices = Notices(self._pass_on_notice)
        self.functions = {task: load(task) for task in tasks}
        self.way = _way_to_run(self.functions, concurrency)

    def obey(self, command: Command) -> None:
        if isinstance(command, Start):
            self._runs[command.id] = started = Run(command, self.functions[command.task], self._send)
            self.way.start(started)
        elif run := self._runs.get(command.id):
            if isinstance(command, Trim):
                run.trim(command.end)
            elif isinstance(command, Clear):
                run.clear(command.reach)
            else:
                run.stop()

    def clean_up(self) -> None:
        runs = list(self._runs.values())
        for run in runs:
            run.stop()
        with self._sending:
            self._sending.wait_for(lambda: not self._runs, max((run.cleanup_s for run in runs), default=0))

    def _pass_on_notice(self) -> None:
        with self._sending, contextlib.suppress(OSError):
            if self._notices.take() and self._runs:
                self._parent.sendall(encode(Signalled(list(self._runs))) + b"\n")

    def _send(self, progress: Progress) -> None:
        with self._sending, contextlib.suppress(OSError):  # the parent may have died
            self._pass_on_notice()
            if progress.outcome:
                del self._runs[progress.id]
                self._sending.notify()
            self._parent.sendall(encode(progress) + b"\n")


def main(socket_fd: int, concurrency: int, tasks: Sequence[str]) -> None:
    parent = socket.socket(fileno=socket_fd)
    parent.set_inheritable(False)
    # A forked helper that kept the socket open would hide this process's crash from the parent.
    os.register_at_fork(after_in_child=lambda: os.close(parent.detach()) if parent.fileno() >= 0 else None)
    process: _Process | None = None

    def listen() -> None:
        """When the parent goes, even by SIGKILL, the attempts clean up and the process group ends."""
        try:
            with contextlib.suppress(ConnectionError):
                for line in parent.makefile("rb"):
                    if process and line.endswith(b"\n"):
                        process.obey(_command(line))
            if process:
                process.clean_up()
        except Exception:
            traceback.print_exc()
        finally:
            os.killpg(0, signal.SIGKILL)

    threading.Thread(target=listen, daemon=True).start()
    sys.path.insert(0, os.getcwd())
    try:
        process = _Process(parent, tasks, concurrency)
    except Exception as error:
        parent.sendall(encode(Loaded(error=describe(error))) + b"\n")
        return
    loaded = Loaded({task: (form_of(each), fingerprint(task)) for task, each in process.functions.items()})
    parent.sendall(encode(loaded) + b"\n")
    process.way.serve()


if __name__ == "__main__":
    with contextlib.suppress(ConnectionError):  # the parent has died
        main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
