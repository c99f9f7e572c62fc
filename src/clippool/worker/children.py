"""A real worker's child processes: starting them, passing messages, and killing and reaping them."""

import asyncio
import contextlib
import os
import selectors
import signal
import socket
import subprocess
import sys
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path

import msgspec

from clippool.worker import board, killing
from clippool.worker.lanes import Kill, Spawn, Tell
from clippool.worker.messages import Ended, Event, Exited, Loaded, Printed, Record, Stalled
from clippool.worker.printer import STDERR, STDOUT, Printer
from clippool.worker.traces import OUTPUT_BYTES

MAIN = "clippool.worker.child.main"
KEEPER = sys.executable, "-I", "-S", killing.__file__
READ_BYTES = 65536
STALLED_S = 1.0

_records = msgspec.json.Decoder(Record).decode_lines
_encode = msgspec.json.Encoder().encode
_buffer = memoryview(bytearray(16 * READ_BYTES))  # `os.read` would map as much afresh for each call


class _Child:
    """Orders go down `_socket`, and rings come up it."""

    def __init__(self, arguments: Sequence[str], on_ring: Callable[[], None], printer: Printer) -> None:
        self._loop, self._on_ring, self._printer = asyncio.get_running_loop(), on_ring, printer
        self._unsent, self._unread = bytearray(), b""
        self._printed: dict[int, bytes] = {}  # by running draw
        self._ticks: dict[tuple[int, str], int] = {}  # by thread, when the present stall was first seen
        with contextlib.ExitStack() as theirs, contextlib.ExitStack() as ours:
            self._socket, their_socket = socket.socketpair()
            ours.enter_context(self._socket)
            self.journal, their_journal = os.pipe()
            ours.callback(os.close, self.journal)
            theirs.callback(os.close, their_journal)
            files = [theirs.enter_context(their_socket).fileno(), their_journal, board.new_file()]
            theirs.callback(os.close, files[-1])
            self.board = board.board_in(files[-1])
            self._stack = board.new_file()  # for `faulthandler`
            ours.callback(os.close, self._stack)
            files.append(self._stack)
            self.process = subprocess.Popen(
                [*KEEPER, sys.executable, "-P", "-u", "-m", MAIN, *map(str, files), *arguments],
                env={name: value for name, value in os.environ.items() if name != "CLIPPOOL_TOKEN"},
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                pass_fds=files,
                start_new_session=True,  # so that Ctrl-C does not reach it
            )
            ours.pop_all()
        pipes = (self.process.stdout, STDOUT), (self.process.stderr, STDERR)
        self._outputs = {pipe.fileno(): file for pipe, file in pipes if pipe}
        for file in self._socket.fileno(), self.journal, *self._outputs:
            os.set_blocking(file, False)
        self._loop.add_reader(self._socket.fileno(), self._hear_ring)
        for pipe in self._outputs:
            self._loop.add_reader(pipe, self._pass_output, pipe)

    @property
    def pid(self) -> int:
        """Of the task's process, or 0 while that starts. `process` is its keeper."""
        return int(self.board[board.PID])

    def send(self, message: object) -> None:
        was_empty = not self._unsent
        self._unsent += _encode(message) + b"\n"
        if was_empty:
            self._send_more()
            if self._unsent:
                self._loop.add_writer(self._socket.fileno(), self._on_writable)

    def _send_more(self) -> None:
        try:
            del self._unsent[: self._socket.send(self._unsent)]
        except BlockingIOError:
            pass
        except ConnectionError:
            self._unsent.clear()

    def _on_writable(self) -> None:
        self._send_more()
        if not self._unsent:
            self._loop.remove_writer(self._socket.fileno())

    def _hear_ring(self) -> None:
        with contextlib.suppress(BlockingIOError, ConnectionError):
            if not self._socket.recv(READ_BYTES):
                self._loop.remove_reader(self._socket.fileno())
        self._on_ring()

    def _pass_output(self, pipe: int) -> None:
        with contextlib.suppress(BlockingIOError):
            if data := os.read(pipe, READ_BYTES):
                self._printer.write(self._outputs[pipe], data)
            else:
                self._loop.remove_reader(pipe)

    def records(self) -> list[Event]:
        """All that it wrote before this call. No pipe holds more than this read asks for."""
        with contextlib.suppress(BlockingIOError):
            self._unread += _buffer[: os.readv(self.journal, [_buffer])]
        whole, _, self._unread = self._unread.rpartition(b"\n")
        try:
            records: list[Event] = [*_records(whole)]
        except ValueError:  # the team's code has written to it
            self.kill()
            return []
        for record in records if self._printed or b"Printed" in whole else ():
            if isinstance(record, Printed):
                self._printed[record.id] = (self._printed.get(record.id, b"") + record.text)[-OUTPUT_BYTES:]
            elif isinstance(record, Ended):
                self._printed.pop(record.id, None)
        return records

    def stall(self, now: float) -> Stalled | None:
        is_frozen = 0 < self.board[board.PULSE] < now - STALLED_S
        if not (is_frozen or 0 < self.board[board.HELD_SINCE] < now - STALLED_S):
            self._ticks = {}
            return None
        holder, busy = int(self.board[board.HOLDER]), self._busy_thread()
        if busy and busy[0] == self.pid:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pid, board.NUDGE_SIGNAL)
        elif is_frozen:
            number = busy[1].removeprefix(board.THREAD_PREFIX) if busy else ""
            holder = int(number) if number.isdecimal() else 0
        return Stalled(holder, is_frozen, bool(busy))

    def _busy_thread(self) -> tuple[int, str] | None:
        """The id and name of one that has done nearly all the computing since the stall was first seen."""
        ticks = dict(_ticks_by_thread(self.pid))
        self._ticks = self._ticks or ticks
        used = {thread: count - self._ticks.get(thread, 0) for thread, count in ticks.items()}
        return next((one for one, count in used.items() if count > max(1, 0.7 * sum(used.values()))), None)

    def kill(self, sweeps: bool = False) -> None:
        self.process.send_signal(killing.SWEEP_SIGNAL if sweeps else killing.KILL_SIGNAL)

    def close(self) -> Exited:
        """Call it once the process has exited or been killed."""
        if (
            self.process.wait() == -signal.SIGKILL or sys.platform != "linux"
        ):  # its keeper may not have tidied
            killing.kill_session(self.pid or self.process.pid)
        for pipe in self._outputs:
            self._pass_output(pipe)
            self._loop.remove_reader(pipe)
        self._loop.remove_reader(self._socket.fileno())
        self._loop.remove_writer(self._socket.fileno())
        self._socket.close()
        os.close(self.journal)
        with self.process:
            notes = self.board
        holder = notes[board.LEAVER] or (0 if notes[board.THREADS] else notes[board.HOLDER])
        self._printer.write(STDERR, stack := os.pread(self._stack, READ_BYTES, 0).rstrip(b"\0"))
        os.close(self._stack)
        code, has_strays = self.process.returncode, bool(notes[board.STRAYS])
        return Exited(code, int(holder), has_strays, self._printed, stack.decode(errors="replace"))


class Children:
    """`on_news` asks for a call of `events`."""

    def __init__(
        self, tasks: Sequence[str], concurrency: int, on_news: Callable[[], None], printer: Printer
    ) -> None:
        self._arguments, self._on_news, self._printer = [str(concurrency), *tasks], on_news, printer
        self._children: dict[int, _Child] = {}
        self._journals = selectors.DefaultSelector()  # only ever asked, so that a write wakes nobody
        self._unborn: list[tuple[int, list[Event]]] = []
        self._may_have_exits = False
        self._looked_at = 0.0
        asyncio.get_running_loop().add_signal_handler(signal.SIGCHLD, self._note_exit)

    def obey(self, instruction: Spawn | Tell | Kill) -> None:
        if isinstance(instruction, Spawn):
            self._spawn(instruction)
        elif child := self._children.get(instruction.process):
            if isinstance(instruction, Tell):
                child.send(instruction.orders)
            else:
                child.kill(instruction.sweeps)

    def _spawn(self, spawn: Spawn) -> None:
        try:
            child = self._children[spawn.process] = _Child(self._arguments, self._on_news, self._printer)
        except OSError as error:
            self._unborn.append(
                (spawn.process, [Loaded(error=f"cannot start a process: {error}"), Exited(1)])
            )
            self._on_news()
            return
        self._journals.register(child.journal, selectors.EVENT_READ, spawn.process)
        child.send(spawn.sources)

    def _note_exit(self) -> None:
        self._may_have_exits = True
        self._on_news()

    def events(self, now: float) -> Iterator[tuple[int, list[Event]]]:
        while self._unborn:
            yield self._unborn.pop()
        for key, _ in self._journals.select(0):
            yield key.data, self._children[key.data].records()
        if self._may_have_exits:
            self._may_have_exits = False
            for id, child in list(self._children.items()):
                if child.process.poll() is not None:
                    self._journals.unregister(child.journal)
                    yield id, [*child.records(), self._children.pop(id).close()]
            self._reap_orphans()
        if now >= self._looked_at + STALLED_S / 2:
            self._looked_at = now
            for id, child in self._children.items():
                if stall := child.stall(now):
                    yield id, [stall]

    def _reap_orphans(self) -> None:
        """A container's first process inherits them. Its own children are in its session, or are known."""
        own = {child.process.pid for child in self._children.values()}
        with contextlib.suppress(OSError):
            while os.getpid() == 1 and (dead := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)):
                if dead.si_pid in own or os.getsid(dead.si_pid) == os.getsid(0):
                    self._may_have_exits = True  # once it has been reaped
                    return
                os.waitpid(dead.si_pid, 0)

    def close(self) -> None:
        """End every process at once, with no time to clean up."""
        for child in self._children.values():
            child.kill(sweeps=True)
        for child in self._children.values():
            child.close()
        self._children.clear()
        self._journals.close()


def _ticks_by_thread(pid: int) -> Iterator[tuple[tuple[int, str], int]]:
    """Each one's id and name, and its time on a core, where the system says so."""
    with contextlib.suppress(OSError):
        for thread in Path(f"/proc/{pid}/task").iterdir():
            with contextlib.suppress(OSError):
                name, _, rest = (
                    (thread / "stat").read_text(errors="replace").partition("(")[2].rpartition(") ")
                )
                yield (int(thread.name), name), sum(map(int, rest.split()[11:13]))
