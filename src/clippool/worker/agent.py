"""A worker: it keeps its slots busy with the shards of its tasks, and reports their progress to the
schedulers."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Coroutine, Mapping, Sequence

import msgspec

from clippool.model.errors import Invalid, Unavailable
from clippool.wire.work import MAX_POLL_S, Assignment, Fragment, Take, WorkerInfo
from clippool.worker.parity_peers import ParityPeers
from clippool.worker.slots import Outcome, Slot
from clippool.worker.uplink import CALL_TIMEOUT_S, RESEND_S, ApiClient, Attempt, Uplink

FIRST_RELOAD_S, MAX_RELOAD_S = 1.0, 30.0

log = logging.getLogger(__name__)

_assignment = msgspec.json.Decoder(Assignment | None).decode


class Worker:
    """Heartbeats also ask for shards for the free slots. If there is no work, one `Take` waits for some."""

    def __init__(
        self,
        client: ApiClient,
        name: str,
        tasks: Sequence[str],
        zone: str,
        slots: Sequence[Slot],
        peers: ParityPeers,
        task_version: str | None = None,
    ) -> None:
        self._slots, self._peers, run_id = slots, peers, os.urandom(4).hex()
        self._uplinks = [
            Uplink(
                client,
                WorkerInfo(name, task, zone, len(slots), peers.mailbox, task_version, run_id=run_id),
                peers,
                self._spawn,
            )
            for task in tasks
        ]
        peers.pass_on = self._pass_on
        self._free: list[Slot] = []
        self._promised = 0  # free slots for which a `Tell` is asking shards
        # Those with such a `Tell` in flight; slots freed meanwhile wait for the next.
        self._asking: set[Uplink] = set()
        self._waiting: set[Uplink] = set()  # those with a `Take` in flight
        self._running: set[asyncio.Task[object]] = set()
        self._background: set[asyncio.Task[None]] = set()
        self._changed, self._drained = asyncio.Event(), asyncio.Event()
        self._error: BaseException | None = None
        self._busy_slots = 0
        self._draining = self._abandoning = False

    async def run(self) -> None:
        """Runs until drained. It waits out outages, and raises on a refused token or a task that cannot
        load."""
        try:
            for slot in self._slots:
                self._busy_slots += 1
                self._spawn(self._prepare(slot, is_first=True))
            while not self._draining or self._busy_slots or self._promised or any(self._uplinks):
                await self._changed.wait()
                self._changed.clear()
                if self._error:
                    raise self._error
            self._peers.flush()
            await asyncio.gather(*(uplink.flush() for uplink in self._uplinks))
        finally:
            self._peers.close()
            for uplink in self._uplinks:
                uplink.close()
            for task in self._background:
                task.cancel()
            await asyncio.gather(*self._background, return_exceptions=True)
            await asyncio.gather(*(slot.close() for slot in self._slots))

    def drain(self) -> None:
        """Take no more shards, and end once the running ones are finished and saved."""
        self._draining = True
        self._drained.set()
        self._changed.set()
        for uplink in self._uplinks:
            uplink.is_leaving = True
            uplink.send_soon()

    def abandon(self) -> None:
        """Drain, but hand the running shards back unfinished."""
        self._abandoning = True
        self.drain()
        for running in self._running:
            running.cancel()

    async def _prepare(self, slot: Slot, *, is_first: bool = False) -> None:
        """A task that loaded once and fails to load again costs only that slot, until it loads."""
        wait_s = FIRST_RELOAD_S
        while is_first or not self._draining:
            try:
                self._adopt_code(await slot.prepare())
            except Invalid as error:
                if is_first:
                    raise
                log.warning("%s; trying again in %.0f s", error, wait_s)
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._drained.wait(), wait_s)
                wait_s = min(2 * wait_s, MAX_RELOAD_S)
            else:
                self._free.append(slot)
                break
        self._busy_slots -= 1
        self._ask()

    def _adopt_code(self, code_of: Mapping[str, str]) -> None:
        for uplink in self._uplinks:
            if (code := code_of.get(uplink.info.task)) != uplink.info.code:
                uplink.info = msgspec.structs.replace(uplink.info, code=code)

    def _ask(self) -> None:
        """Offer the free slots to the task with the fewest running shards, among those that may have work."""
        wants = len(self._free) - self._promised
        uplinks = [uplink for uplink in self._uplinks if uplink not in self._waiting | self._asking]
        if wants > 0 and uplinks and not self._draining:
            uplink = min(uplinks, key=lambda each: each.running)
            self._uplinks.append(self._uplinks.pop(self._uplinks.index(uplink)))
            wants = -(-wants // len(uplinks))
            self._promised += wants
            self._asking.add(uplink)
            self._spawn(self._fill(uplink, wants))
            self._ask()

    async def _fill(self, uplink: Uplink, wants: int) -> None:
        given = await uplink.tell(wants)
        self._promised -= wants
        self._asking.remove(uplink)
        for assignment in given:
            self._begin(uplink, assignment)
        if len(given) < wants:
            self._waiting.add(uplink)
            self._spawn(self._wait_for_work(uplink))
        self._ask()

    async def _wait_for_work(self, uplink: Uplink) -> None:
        given = None
        while not given and self._free and not self._draining:
            try:
                take = Take(uplink.info, next(uplink.numbers))
                body = await uplink.call("/v1/work/take", take, MAX_POLL_S + CALL_TIMEOUT_S)
                given = _assignment(body)
            except Unavailable:
                await asyncio.sleep(RESEND_S)
        self._waiting.remove(uplink)
        if given:
            self._begin(uplink, given)
        self._ask()

    def _begin(self, uplink: Uplink, assignment: Assignment) -> None:
        """Start the shard. Two tasks may answer for one free slot, and then the later shard is handed
        back."""
        if self._abandoning or not self._free:
            uplink.report(Attempt(assignment, None, None).news("released"))
            return
        slot = self._free.pop()
        running = asyncio.create_task(slot.run(uplink.info.task, assignment))
        self._running.add(running)
        self._busy_slots += 1
        uplink.watch(attempt := Attempt(assignment, slot, running))
        self._spawn(self._await_outcome(uplink, attempt, slot, running))

    async def _await_outcome(
        self, uplink: Uplink, attempt: Attempt, slot: Slot, running: "asyncio.Task[Outcome]"
    ) -> None:
        given = attempt.assignment
        try:
            outcome = await running
        except asyncio.CancelledError:
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            if self._abandoning:
                released = attempt.news("released")
                with contextlib.suppress(Invalid):
                    await slot.prepare()  # it has stopped before another worker may start the shard
                uplink.report(released)
        else:
            if outcome.record:
                uplink.report(attempt.news("finished", record=outcome.record), given)
            else:
                log.warning("job %s, shard %d failed: %r", given.job, given.shard, outcome.error)
                uplink.report(attempt.news("failed", error=outcome.error, retry_s=outcome.retry_s))
        finally:
            self._running.remove(running)
            uplink.forget(attempt)
        await self._prepare(slot)

    def _pass_on(self, task: str, fragments: list[Fragment]) -> None:
        for uplink in self._uplinks:
            if uplink.info.task == task:
                uplink.pass_on(fragments)

    def _spawn(self, work: Coroutine[None, None, None]) -> None:
        task = asyncio.create_task(work)
        self._background.add(task)
        task.add_done_callback(self._ended)

    def _ended(self, task: asyncio.Task[None]) -> None:
        self._background.remove(task)
        self._error = self._error or (None if task.cancelled() else task.exception())
        if self._error or self._draining:
            self._changed.set()
