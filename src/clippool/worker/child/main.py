"""Starts a task's process. A thread of its own obeys the orders, even while the team's code runs.

The worker sends one JSON line with the sources that it has kept, and then one for each batch of `Orders`.
"""

import contextlib
import faulthandler
import math
import os
import select
import signal
import socket
import sys
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from typing import Any, NoReturn

import msgspec

from clippool.model.preparing import loader_of
from clippool.model.shard import is_rollout_function
from clippool.worker.board import LEAVER, PID, board_in
from clippool.worker.child.calls import THREAD_NAME, Calls
from clippool.worker.child.code import Code
from clippool.worker.child.journal import Journal
from clippool.worker.child.limits import TICK_S
from clippool.worker.child.loop import SharedLoop
from clippool.worker.child.offspring import end_commands, watch_commands
from clippool.worker.child.output import label_output
from clippool.worker.child.run import current_run
from clippool.worker.child.shard_run import form_of
from clippool.worker.child.slots import Slots
from clippool.worker.child.till import Till
from clippool.worker.killing import descendants_of, kill_session
from clippool.worker.messages import Keeps, Loaded, Orders
from clippool.worker.notice import Notices
from clippool.worker.scoring import describe

_orders = msgspec.json.Decoder(Orders).decode_lines
_exit = os._exit


class _Listener:
    """When the worker goes, even by SIGKILL, the rollouts clean up and all that this process started ends."""

    def __init__(self, parent: socket.socket, till: Till) -> None:
        self._parent, self._unread = parent, bytearray()
        self._woken, self._waker = socket.socketpair()
        self.slots: Slots | None = None
        self.till = till

    def wake(self) -> None:
        with contextlib.suppress(OSError):
            self._waker.send(b"!", socket.MSG_DONTWAIT)

    def read_lines(self) -> bytes | None:
        """None once the worker has gone."""
        with contextlib.suppress(ConnectionError):
            if data := self._parent.recv(1 << 16):
                self._unread += data
                end = self._unread.rfind(b"\n", -len(data)) + 1
                lines, self._unread = self._unread[:end], self._unread[end:]
                return bytes(lines)
        return None

    def serve(self) -> None:
        try:
            self._follow_orders()
            if slots := self.slots:
                until = time.monotonic() + slots.stop_all()
                while slots.tick() < math.inf and slots.runs and time.monotonic() < until:
                    time.sleep(TICK_S)
                slots.tick()
                for run in list(slots.runs.values()):
                    end_commands(run, is_forced=True)
        except BaseException:
            traceback.print_exc()
        finally:
            kill_session(os.getpid())

    def _follow_orders(self) -> None:
        poll, wait_s = select.poll(), math.inf
        for end in self._parent, self._woken, self.till.socket:
            poll.register(end, select.POLLIN)
        while True:
            for file, _ in poll.poll(None if wait_s == math.inf else 1000 * wait_s):
                if file == self._woken.fileno():
                    self._woken.recv(4096)
                elif file == self.till.socket.fileno():
                    self.slots.collect_spent() if self.slots else self.till.collect(())
                elif (lines := self.read_lines()) is None:
                    return
                elif self.slots:
                    for orders in _orders(lines):
                        self.slots.obey(orders)
            wait_s = self.slots.tick() if self.slots else math.inf


def _load(code: Code, task: str, concurrency: int) -> tuple[Callable[..., Any], str]:
    function, fingerprint = code.load(task)
    if concurrency > 1 and not is_rollout_function(function):
        raise TypeError(
            f"--concurrency needs a function marked @clippool.rollout, and {task} is a shard function. "
            "Use --processes to run several shards at once"
        )
    return function, fingerprint


def main(files: Sequence[int], concurrency: int, tasks: Sequence[str]) -> None:
    for file in files:
        os.set_inheritable(file, False)
    parent = socket.socket(fileno=files[0])
    journal, board = Journal(files[1], parent), board_in(files[2])
    listener = _Listener(parent, Till(journal))
    board[PID] = os.getpid()
    while (first := listener.read_lines()) == b"":
        pass
    if first is None:
        return
    threading.Thread(target=listener.serve, name=THREAD_NAME, daemon=True).start()

    def note_signal(has_come: bool = False) -> None:
        if listener.slots:
            listener.slots.note_signal(has_come)

    def noted_exit(status: int) -> NoReturn:
        if (run := current_run()) and not journal.is_forked:
            board[LEAVER] = run.id
        _exit(status)

    def on_interrupt(*_: object) -> None:
        if journal.is_forked:
            raise KeyboardInterrupt
        threading.Thread(target=note_signal, args=[True], daemon=True).start()

    notices, calls = Notices(note_signal), Calls(board)
    signal.signal(signal.SIGINT, on_interrupt)
    os._exit = noted_exit
    faulthandler.enable(files[3], all_threads=False)
    os.register_at_fork(after_in_child=lambda: faulthandler.enable(2, all_threads=False))
    label_output()
    watch_commands()
    calls.watch(ProcessPoolExecutor)
    sys.path.insert(0, os.getcwd())
    code = Code(tasks, msgspec.json.decode(first, type=dict[str, bytes]))
    try:
        loaded = {task: _load(code, task, concurrency) for task in tasks}
    except Exception as error:
        journal.tell(Loaded(error=f"cannot load {' and '.join(tasks)}: {describe(error)}"))
        return
    shared, code.has_loaded = SharedLoop(board), True
    shared.loop.set_default_executor(calls.default_pool)
    functions = {task: function for task, (function, _) in loaded.items()}
    listener.slots = Slots(
        functions, concurrency, (journal, notices, shared, calls, listener.till), listener.wake
    )
    codes = {task: fingerprint for task, (_, fingerprint) in loaded.items()}
    forms = {task: form_of(one) for task, one in functions.items() if not is_rollout_function(one)}
    loaders = [task for task, one in functions.items() if loader_of(one)]
    if descendants_of(os.getpid()):
        journal.tell(Keeps())
    journal.tell(Loaded(codes, "", code.sources, forms, loaders))
    listener.slots.ways.serve()


if __name__ == "__main__":
    main([int(file) for file in sys.argv[1:5]], int(sys.argv[5]), sys.argv[6:])
