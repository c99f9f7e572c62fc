"""A real worker's runner: child processes, which are replaced if they crash or will not stop."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from random import Random

import msgspec

from clippool.model.errors import Invalid
from clippool.wire.work import encode
from clippool.worker import slot_main
from clippool.worker.commands import Command, Event, Freed, Loaded, Outcome, Progress, Signalled, Start, Stop
from clippool.worker.crashes import Crashes
from clippool.worker.cursor import Cursor
from clippool.worker.running import SPENT, STOPPED
from clippool.worker.witness import Witness

FIRST_RELOAD_S, MAX_RELOAD_S = 1.0, 30.0
EXIT_S = 2.0  # for a process that has closed its socket to exit with a code of its own
MAX_LINE_BYTES = 2**30  # an outcome may have all of a shard's draws
KEPT_APART = Outcome(error="the job's process keeps crashing, so it waits for one of its own", retry_s=2.0)

log = logging.getLogger(__name__)

_event = msgspec.json.Decoder(Loaded | Progress | Signalled).decode


@dataclass(slots=True)
class _Running:
    job: str
    shard: int
    cleanup_s: float
    last: Progress
    stopping: asyncio.TimerHandle | None = None


class _Child:
    """One process. `stuck` has the attempts that it would not stop, which count as ended."""

    def __init__(
        self, hear: Callable[[Event], None], on_change: Callable[[], None], crashes: Crashes
    ) -> None:
        self.running: dict[int, _Running] = {}
        self.stuck: set[int] = set()
        self.is_open = False  # to new attempts
        self._hear, self._on_change, self._crashes = hear, on_change, crashes
        self._process: asyncio.subprocess.Process | None = None

    async def load(self, tasks: Sequence[str], concurrency: int) -> Loaded:
        ours, theirs = socket.socketpair()
        with theirs:
            self._reader, self._writer = await asyncio.open_unix_connection(sock=ours, limit=MAX_LINE_BYTES)
            arguments = str(theirs.fileno()), str(concurrency), *tasks
            self._process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-P", "-u", "-m", slot_main.__name__, *arguments),
                stdin=subprocess.DEVNULL,
                pass_fds=[theirs.fileno()],
                # So that Ctrl-C does not reach it, and its children can be killed with it.
                start_new_session=True,
            )
        try:
            loaded = await self._read()
        except asyncio.CancelledError:
            await self._reap(0)
            raise
        if not isinstance(loaded, Loaded) or loaded.error:
            death = await self._reap(EXIT_S)
            error = loaded.error if isinstance(loaded, Loaded) else death.error
            raise Invalid(f"cannot load {' and '.join(tasks)}: {error}")
        self._loaded, self.is_open = loaded, True
        return loaded

    async def follow(self) -> None:
        """Pass on the process's events until it dies. If cancelled, let its attempts clean up first."""
        wait_s = EXIT_S
        try:
            while event := await self._read():
                if isinstance(event, Progress):
                    self._note(event)
                else:
                    self._hear(event)
        except asyncio.CancelledError:
            wait_s = max((each.cleanup_s for each in self.running.values()), default=0)
            self._writer.close()
            raise
        finally:
            self.is_open = False
            self._on_change()
            death = await self._reap(wait_s)
        for job in {each.job for each in self.running.values()} if death.cause == "crashed" else ():
            self._crashes.note_crash(job, time.monotonic())
        for id in list(self.running):
            self._end(id, death)

    def unstarted(self, start: Start, outcome: Outcome | None = None) -> Progress:
        return Cursor(start, self._loaded.tasks[start.task][0], 0).progress(outcome=outcome)

    def runs_only(self, job: str) -> bool:
        return all(each.job == job for each in self.running.values())

    def obey(self, command: Command) -> None:
        if isinstance(command, Start):
            given, progress = command.assignment, self.unstarted(command)
            self.running[command.id] = _Running(given.job, given.shard, command.cleanup_s, progress)
        elif isinstance(command, Stop) and not (running := self.running[command.id]).stopping:
            log.info("job %s, shard %d: stopping its attempt", running.job, running.shard)
            later = asyncio.get_running_loop().call_later
            running.stopping = later(running.cleanup_s, self._give_up, command.id)
        if not self._writer.is_closing():
            self._writer.write(encode(command) + b"\n")

    def kill(self) -> None:
        self.is_open = False
        if self._process:
            with contextlib.suppress(ProcessLookupError, PermissionError):
                os.killpg(self._process.pid, signal.SIGKILL)

    def _note(self, progress: Progress) -> None:
        outcome = progress.outcome
        if outcome == SPENT:
            self.kill()
        if running := self.running.get(progress.id):
            running.last = progress
            if progress.draw or (outcome and not outcome.error):
                self._crashes.note_score(running.job)
            if outcome:
                del self.running[progress.id]
                if running.stopping:
                    running.stopping.cancel()
                elif outcome.error and outcome.retry_s is None:
                    log.warning("job %s, shard %d failed: %r", running.job, running.shard, outcome.error)
            self._hear(progress)
        elif outcome:
            self.stuck.discard(progress.id)
        if outcome:
            if self.stuck and not self.running:
                self.kill()
            self._on_change()

    def _give_up(self, id: int) -> None:
        running = self.running[id]
        log.warning("job %s, shard %d did not stop in %g s", running.job, running.shard, running.cleanup_s)
        self.stuck.add(id)
        self._end(id, STOPPED)

    def _end(self, id: int, outcome: Outcome) -> None:
        self._note(msgspec.structs.replace(self.running[id].last, draw=None, outcome=outcome))

    async def _read(self) -> Loaded | Progress | Signalled | None:
        try:
            line = await self._reader.readline()
        except ConnectionError:
            return None
        return _event(line) if line.endswith(b"\n") else None

    async def _reap(self, wait_s: float) -> Outcome:
        """Wait that long for the process to exit, kill its group, and say how it died."""
        code = 0
        if self._process:
            try:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(wait_s):
                        await self._process.wait()
            finally:
                self.kill()
                self._writer.close()
            code, self._process = await self._process.wait(), None
        how = f"exited with code {code}"
        if code < 0:
            how = f"was killed by signal {-code} ({signal.strsignal(-code)})"
        error = f"the task's process {how}"
        # The team's own handler of SIGTERM may have ended it.
        return Outcome(error=error, cause="preempted" if code == -signal.SIGTERM else "crashed")


class _Seat:
    """Keeps one process going, with its `concurrency` slots.

    Only killing its process ends a stuck rollout, and that must not cost the others their draws. So a new
    process takes over the slots as they come free, and the old one is killed after its last rollout.
    """

    def __init__(
        self, tasks: Sequence[str], concurrency: int, hear: Callable[[Event], None], crashes: Crashes
    ) -> None:
        self._tasks, self._concurrency, self._hear, self._crashes = tasks, concurrency, hear, crashes
        self.children: list[_Child] = []  # the last gets new attempts, and at most one is on its way out
        self.free = 0
        self._changed = asyncio.Event()

    async def run(self) -> None:
        child = await self._load()
        async with asyncio.TaskGroup() as group:
            while True:
                self.children.append(child)
                group.create_task(self._follow(child))
                self._count()
                while len(self.children) > 1 or (child.is_open and not child.stuck):
                    self._changed.clear()
                    await self._changed.wait()
                child = await self._reload()

    async def _follow(self, child: _Child) -> None:
        await child.follow()
        self.children.remove(child)
        self._count()

    async def _load(self) -> _Child:
        child = _Child(self._hear, self._count, self._crashes)
        self._hear(await child.load(self._tasks, self._concurrency))
        return child

    async def _reload(self) -> _Child:
        """A task that loaded once and fails to load again costs only these slots, until it loads."""
        wait_s = FIRST_RELOAD_S
        while True:
            try:
                return await self._load()
            except Invalid as error:
                log.warning("%s; trying again in %.0f s", error, wait_s)
                await asyncio.sleep(wait_s)
                wait_s = min(2 * wait_s, MAX_RELOAD_S)

    def _count(self) -> None:
        for old in self.children[:-1]:
            if not old.running:
                old.kill()
        free = 0
        if self.children and (newest := self.children[-1]).is_open:
            taken = len(newest.stuck) + sum(len(child.running) for child in self.children)
            free = max(self._concurrency - taken, 0)
        change, self.free = free - self.free, free
        self._hear(Freed(change))
        self._changed.set()


class ProcessRunner:
    """`processes` children, each of which runs up to `concurrency` attempts."""

    def __init__(self, tasks: Sequence[str], processes: int = 1, concurrency: int = 1) -> None:
        self.slots = processes * concurrency
        self._crashes = Crashes(Random())
        self._seats = [_Seat(tasks, concurrency, self._pass_on, self._crashes) for _ in range(processes)]
        self._child_of: dict[int, _Child] = {}

    async def run(self, hear: Callable[[Event], None]) -> None:
        self._hear, self._witness = hear, Witness()
        try:
            async with asyncio.TaskGroup() as group:
                for seat in self._seats:
                    group.create_task(seat.run())
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        finally:
            self._witness.close()

    def obey(self, command: Command) -> None:
        if isinstance(command, Start):
            self._ask_witness()  # an earlier signal says nothing of this attempt
            if not (seat := self._seat_for(command.assignment.job)):
                freest = max(self._seats, key=lambda each: each.free).children[-1]
                for event in freest.unstarted(command, KEPT_APART), Freed(1):
                    asyncio.get_running_loop().call_soon(self._hear, event)
                return
            seat.free -= 1
            self._child_of[command.id] = seat.children[-1]
        if child := self._child_of.get(command.id):
            child.obey(command)

    def _seat_for(self, job: str) -> _Seat | None:
        seats = self._seats
        if self._crashes.must_run_alone(job, time.monotonic()):
            seats = [each for each in seats if each.free > 0 and each.children[-1].runs_only(job)]
        return max(seats, key=lambda each: each.free, default=None)

    def kill(self) -> None:
        """End every process at once, with no time to clean up."""
        for seat in self._seats:
            for child in seat.children:
                child.kill()

    def _pass_on(self, event: Event) -> None:
        if isinstance(event, Progress) and (event.draw or event.outcome or event.if_cut_short):
            self._ask_witness()
            if event.outcome:
                del self._child_of[event.id]
        self._hear(event)

    def _ask_witness(self) -> None:
        if self._witness.take():
            self._hear(Signalled(list(self._child_of)))
