"""The process that runs a team's shard function, so that a crash or a hang costs only one attempt.

Its parent sends one JSON line for each shard and gets one back. The count of rollouts so far is kept in a
shared page, where it costs nothing to write. `STOP_SIGNAL` abandons the shard, running `finally` blocks.
"""

import asyncio
import contextlib
import hashlib
import importlib
import inspect
import json
import math
import mmap
import os
import select
import signal
import socket
import struct
import sys
import threading
import traceback
from collections.abc import AsyncIterable, Callable, Coroutine, Iterable, Mapping, Sequence
from functools import reduce
from typing import Any

from clippool.model import limits
from clippool.model.errors import Invalid, RetryLater
from clippool.model.scores import check_not_a_frame, is_score, summarize_rollouts
from clippool.model.shard import Shard
from clippool.wire.work import MAX_RETRY_S
from clippool.worker.seeds import MAX_ROLLOUTS, rollout_seeds

STOP_SIGNAL = signal.SIGUSR1
STEPS = struct.Struct("<I")


class _Stopped(KeyboardInterrupt):
    """Passes through `except Exception` and asyncio's tasks, as Ctrl-C does."""


def load(task: str) -> Callable[[Shard], Any]:
    module, _, name = task.partition(":")
    function: Callable[[Shard], Any] = reduce(getattr, name.split("."), importlib.import_module(module))  # type: ignore[assignment]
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


def describe(error: BaseException) -> str:
    """The error and where it was raised. The whole traceback goes to the worker's own log.

    A long message loses its middle: it often quotes another traceback, whose end says what went wrong.
    """
    frames = [frame for frame in traceback.extract_tb(error.__traceback__) if frame.filename != __file__]
    place = f" (at {os.path.basename(frames[-1].filename)}:{frames[-1].lineno})" if frames else ""
    if isinstance(error, Invalid | ImportError):
        place = ""
    text, most = f"{type(error).__name__}: {error}{place}", limits.MAX_FAILURE_CHARS
    if len(text) > most:
        text = f"{text[: most // 4]} [...] {text[-(most - most // 4 - 7) :]}"
    return text.encode(errors="replace").decode()


def _leaves(error: BaseException) -> list[BaseException]:
    """The errors in a group, such as `asyncio.TaskGroup` raises, or else the error itself."""
    if isinstance(error, BaseExceptionGroup):
        return [leaf for each in error.exceptions for leaf in _leaves(each)]
    return [error]


def _failure(error: BaseException) -> dict[str, Any]:
    leaves = _leaves(error)
    if real := [each for each in leaves if not isinstance(each, RetryLater)]:
        traceback.print_exception(error)
        return {"error": describe(real[0])}
    retry_s = min(max(each.seconds for each in leaves if isinstance(each, RetryLater)), MAX_RETRY_S)
    return {"error": f"the task asked to be run again in {retry_s:g} s", "retry_s": retry_s}


def _copied(score: Any) -> Any:
    """A valid score as plain numbers, since the function may reuse the object that it gave."""
    if isinstance(score, Mapping):
        return {name: _copied(value) for name, value in score.items()}
    return None if score is None else float(score)


def _as_named(score: Any, metrics: Sequence[str]) -> Any:
    """The score by the job's metrics. Extra metrics are dropped, and a plain number is the first metric."""
    if score is None or not metrics:
        if isinstance(score, Mapping):
            raise Invalid(f"the task gave a dict of {list(score)[:16]}, but the job's spec names no metrics")
        return score
    if not isinstance(score, Mapping):
        return {metrics[0]: score}
    if score and not any(name in score for name in metrics):
        raise Invalid(f"the task gave {list(score)[:16]}, but the job's metrics are {metrics}")
    return {name: score.get(name) for name in metrics}


def _record(scores: list[Any], metrics: Sequence[str]) -> dict[str, Any]:
    summary = summarize_rollouts(scores, metrics[0] if metrics else None)
    if not summary:
        raise Invalid(f"none of the shard's {len(scores)} rollouts gave a score")
    values = [None if value == math.inf else value for value in summary.values]
    measures = {name: values[3 * at : 3 * at + 3] for at, name in enumerate(summary.metrics or [""])}
    estimate, precision, n = measures.pop(metrics[0] if metrics else "")
    return {
        "estimate": estimate,
        "precision": precision,
        "n": n,
        "unscored": summary.unscored,
        "others": measures or None,
    }


class _Slot:
    def __init__(self, tasks: Sequence[str], steps: mmap.mmap) -> None:
        self._functions, self._steps = {task: load(task) for task in tasks}, steps
        self._scores: list[Any] = []
        self._metrics: list[str] = []
        self._stoppable = False
        self._async = asyncio.Runner()  # one loop for all shards, as a team's shared clients expect
        self._main: asyncio.Task[Any] | None = None  # the running shard's
        self._shared_tasks: set[asyncio.Task[Any]] = set()  # that were there before it
        signal.signal(STOP_SIGNAL, self._on_stop)

    def _on_stop(self, *_: object) -> None:
        if self._stoppable:
            self._stoppable = False
            raise _Stopped

    def answer(self, task: str, order: dict[str, Any]) -> dict[str, Any]:
        self._scores, self._metrics = [], order.get("metrics", [])
        self._main = None
        try:
            try:
                self._stoppable = True
                seeds = rollout_seeds(order["seed"], order["shard"], order["rollouts"])
                self._run(task, Shard(order["job"], order["shard"], order["attempt"], order["params"], seeds))
            finally:
                self._stoppable = False
            return {"record": _record(self._scores, self._metrics)}
        except _Stopped:
            return {"error": "stopped", "is_spent": not self._unwind()}
        except (Exception, asyncio.CancelledError) as error:
            return _failure(error)

    def _unwind(self) -> bool:
        """End a stopped `async` shard. Returns whether the loop is as the shard found it.

        Tasks that it left may be its rollouts, which must stop, or a shared client's, which must not. Only a
        new process is right for both.
        """
        if not self._main:
            return True
        self._main.cancel()
        with contextlib.suppress(_Stopped):
            self._async.run(asyncio.wait([self._main]))
            self._async.run(asyncio.sleep(0))
            if asyncio.all_tasks(self._async.get_loop()) == self._shared_tasks:
                return True
        with contextlib.suppress(_Stopped):
            self._async.close()
        return False

    def _await(self, work: Coroutine[Any, Any, Any]) -> Any:
        async def main() -> Any:
            self._main = asyncio.current_task()
            return await work

        self._shared_tasks = asyncio.all_tasks(self._async.get_loop())
        return self._async.run(main())

    def _run(self, task: str, shard: Shard) -> None:
        output = self._functions[task](shard)
        if inspect.iscoroutine(output):
            output = self._await(output)
        if isinstance(output, AsyncIterable):
            self._await(self._add_each(output))
        elif output is None or isinstance(output, str | bytes):
            raise Invalid(f"a shard function must yield or return scores, not {type(output).__name__}")
        elif (
            isinstance(output, Mapping)
            or not isinstance(output, Iterable)
            or getattr(output, "shape", None) == ()
        ):
            self._add(output)
        else:
            check_not_a_frame(output)
            for score in output:
                self._add(score)
        if not (inspect.isgenerator(output) or inspect.isasyncgen(output)):
            STEPS.pack_into(self._steps, 0, 1)  # scores that come all at once show no progress

    async def _add_each(self, scores: AsyncIterable[Any]) -> None:
        async for score in scores:
            self._add(score)

    def _add(self, score: Any) -> None:
        if len(self._scores) >= MAX_ROLLOUTS:
            raise Invalid(f"a shard may have at most {MAX_ROLLOUTS:,} scores")
        score = _as_named(score if is_score(score) else None, self._metrics)
        # Validate now, so that a bad score fails before the rest of the shard runs.
        summarize_rollouts([score])
        self._scores.append(_copied(score))
        STEPS.pack_into(self._steps, 0, len(self._scores))


def _die_with_parent(parent: socket.socket) -> None:
    watch = select.poll()
    watch.register(parent, select.POLLHUP)
    watch.poll()
    os.killpg(0, signal.SIGKILL)


def main(socket_fd: int, steps_fd: int, tasks: Sequence[str]) -> None:
    parent = socket.socket(fileno=socket_fd)
    parent.set_inheritable(False)
    # A forked helper that kept the socket open would hide this process's crash from the parent.
    os.register_at_fork(after_in_child=lambda: os.close(parent.detach()) if parent.fileno() >= 0 else None)
    threading.Thread(target=_die_with_parent, args=[parent], daemon=True).start()

    def send(message: dict[str, Any]) -> None:
        parent.sendall(json.dumps(message).encode() + b"\n")

    sys.path.insert(0, os.getcwd())
    try:
        slot = _Slot(tasks, mmap.mmap(steps_fd, STEPS.size))
    except Exception as error:
        send({"error": describe(error)})
        return
    send({"code": {task: fingerprint(task) for task in tasks}})
    for line in parent.makefile("rb"):
        send(slot.answer(*json.loads(line)))


if __name__ == "__main__":
    with contextlib.suppress(ConnectionError):  # the parent has died
        main(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
