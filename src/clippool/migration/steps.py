"""The migration's steps. A reducer takes them before it claims its slots, so none votes till all are done.

1. Wait until every reducer runs this release. Nothing has changed yet, so a node can still be rolled back.
2. Write the state, and a file in its folder, which shut old programs out. The old data now stands still.
3. Copy its partitions' jobs, read them back, and add its name to the state.
4. Wait for every other name. Only then delete the old files, and free the old keys.

Old data is only read before step 4, and each step is safe to repeat. So a crash costs time and nothing else.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import AbstractAsyncContextManager
from functools import partial
from pathlib import Path

import msgspec
from msgspec.structs import replace

from clippool.ledger.membership import read_membership
from clippool.ledger.store import PAST_ALL
from clippool.migration.copying import ImportedJob, Sources, copy_closed, copy_open
from clippool.migration.disk import (
    GetCounted,
    GetOpen,
    OldDisk,
    Present,
    old_files,
    remove_old_files,
    shut_out_old_release,
)
from clippool.migration.ledger import STARTS, OldLedger, old_ledger
from clippool.migration.state import MigrationState, change_state
from clippool.model.cluster import Tls
from clippool.model.errors import Unavailable
from clippool.model.spec import key_of
from clippool.protocol.placement.layout import plan, reducers_of, replicas_for
from clippool.protocol.placement.partitions import PartitionMap, node_of
from clippool.reducer.process import Reducer

EXTENSION = "migration"
POLL_S = 0.2
SLOW_POLL_S = 2.0
ANSWER_TIMEOUT_S = 30.0

logger = logging.getLogger(__name__)


async def migrate(folder: Path, tls: Tls, reducer: Reducer) -> None:
    """Returns once the reducer may claim its slots. On a cluster with no old data, that takes one read."""
    await Migration(folder, tls, reducer).run()


class Migration:
    def __init__(self, folder: Path, tls: Tls, reducer: Reducer) -> None:
        self._folder, self._tls, self._reducer, self._name = folder, tls, reducer, reducer.name
        self._change = partial(change_state, reducer.ports.store)
        self._disk: OldDisk | None = None
        # Each open job's age when release 0.3 stopped. Any jobs found here were imported by an interrupted
        # start.
        self._ages_s = {
            key: reducer.started_at - job.opened_at for key, job in reducer.state.jobs.items() if job.entry
        }

    async def run(self) -> None:
        self._reducer.peers.handle_extension(EXTENSION, self._answer)
        while True:
            try:
                state = await self._advance()
                break
            except Unavailable as error:
                self._set_waiting(str(error))
                await asyncio.sleep(POLL_S)
            except OSError as error:
                self._set_waiting(f"its disk: {error}")
                await asyncio.sleep(SLOW_POLL_S)
        self._disk = self._reducer.status.preparing = None
        if not self._reducer.maps.current.run_of(self._name).incarnation:
            self._start_clocks()
        if old_files(self._folder) or state.stage != "freed":
            self._reducer.tasks.spawn(self._clean_up(state))

    def _start_clocks(self) -> None:
        """Nobody could report during the upgrade, so its time does not count toward a deadline."""
        now = self._reducer.ports.clock.now()
        for key, job in self._reducer.state.jobs.items():
            if job.entry:
                job.opened_at = now - self._ages_s[key]
                job.resume(now)

    def _set_waiting(self, reason: str) -> None:
        self._reducer.status.preparing = f"the upgrade, which waits for {reason}"

    def _ledger(self) -> AbstractAsyncContextManager[OldLedger]:
        return old_ledger(self._reducer.maps.membership.nodes, self._tls, node_of(self._name))

    def _everyone(self) -> list[str]:
        """The reducers that the migration waits for: this one first, then its node's, then the rest."""
        maps = self._reducer.maps
        placed = {name for placement in maps.current.placements for name in placement.reducers}
        names = placed.union(reducers_of(maps.membership.nodes)).difference(maps.current.given_up) | {
            self._name
        }
        return sorted(
            names, key=lambda name: (name != self._name, node_of(name) != node_of(self._name), name)
        )

    async def _advance(self) -> MigrationState:
        state = await self._change(lambda _: None)
        if state and state.stage != "copying":
            if state.verified_by:
                await _logging_failure(partial(shut_out_old_release, self._folder))
            return state
        await self._reducer.maps.hear_ledger()
        if not state:
            first = await self._first_state()
            state = await self._change(lambda state: state or first)
        if state and state.stage == "copying":
            await asyncio.to_thread(shut_out_old_release, self._folder)
            self._disk = self._disk or await asyncio.to_thread(OldDisk, self._folder)
            if self._name not in state.verified_by:
                await self._copy(state)
            state = await self._change(self._with_own_name)
        if not state or state.stage == "copying":
            behind = [name for name in self._everyone() if not state or name not in state.verified_by]
            raise Unavailable(f"{behind[0] if behind else 'more replicas'} to copy the old jobs")
        return state

    async def _first_state(self) -> MigrationState:
        if not await self._reducer.ports.store.scan(STARTS, STARTS + PAST_ALL, limit=1):
            return MigrationState("freed")
        await self._drop_removed_nodes()
        for name in self._everyone():
            await self._ask(name, msgspec.msgpack.encode(Present()), SLOW_POLL_S)
        now_ms = self._reducer.ports.clock.wall_ns() // 10**6
        return MigrationState("copying", now_ms - int(self._reducer.tuning.keep_reports_s * 1000))

    async def _drop_removed_nodes(self) -> None:
        """Drop nodes that were removed under 0.3 after a rollback, since 0.3 does not update the partition
        map."""
        stored = await read_membership(self._reducer.ports.store, fresh=True)
        nodes = stored[0].nodes if stored else self._reducer.maps.membership.nodes

        def without_them(latest: PartitionMap) -> PartitionMap | None:
            if latest.runs or set(latest.planned_for).issubset(reducers_of(nodes)):
                return None
            first = PartitionMap.first(plan(nodes, replicas_for(nodes)))
            return replace(first, version=latest.version + 1, given_up=latest.given_up)

        await self._reducer.maps.change(without_them)

    def _with_own_name(self, state: MigrationState | None) -> MigrationState | None:
        if not state or state.stage != "copying":
            return None
        names, placements = {*state.verified_by, self._name}, self._reducer.maps.current.placements
        is_safe = all(len(names.intersection(placed.reducers)) >= placed.quorum for placed in placements)
        stage = "verified" if is_safe and names.issuperset(self._everyone()) else "copying"
        return replace(state, stage=stage, verified_by=sorted(names))

    async def _copy(self, state: MigrationState) -> None:
        reducer, current = self._reducer, self._reducer.maps.current
        partitions = {p for placed, some in current.grouped if self._name in placed.reducers for p in some}
        accept_loss = current.accept_loss_before > 0
        # Check that all answer first, since a failure would restart the whole copy.
        for name in self._everyone():
            await self._ask(name, msgspec.msgpack.encode(GetOpen([])), SLOW_POLL_S)
        async with self._ledger() as ledger:
            sources = Sources(ledger, self._everyone(), self._ask, state.expired_before_ms, accept_loss)
            opened = await copy_open(sources, partitions, self._import)
            closed = await copy_closed(
                sources, partitions, reducer.ports.archive, self._folder, self._set_waiting
            )
        await reducer.driver.durable()
        logger.info("copied and verified %d closed jobs and %d open ones from release 0.3", closed, opened)

    async def _import(self, job: ImportedJob) -> None:
        self._ages_s[key_of(job.entry.id)] = job.age_s
        await self._reducer.import_open_job(*job)

    async def _ask(self, name: str, body: bytes, timeout_s: float = ANSWER_TIMEOUT_S) -> bytes:
        try:
            return await self._reducer.peers.call_extension(name, EXTENSION, body, timeout_s)
        except Unavailable:
            raise Unavailable(
                f"{node_of(name)} to run this release. If that node is gone for good, run "
                f"`clippool cluster recover DIR --without {node_of(name)}`"
            ) from None

    async def _answer(self, body: bytes) -> bytes:
        request = msgspec.msgpack.decode(body, type=Present | GetCounted | GetOpen)
        if isinstance(request, Present):
            return b""
        if not self._disk:  # it is read only once old programs are shut out
            raise Unavailable("the old files are not open")
        try:
            return await asyncio.to_thread(self._disk.answer, request)
        except OSError as error:
            logger.error("cannot read the old files: %s", error)
            raise Unavailable(str(error)) from error

    async def _clean_up(self, state: MigrationState) -> None:
        if self._name in state.verified_by:
            await _logging_failure(partial(remove_old_files, self._folder))
        elif old_files(self._folder):
            logger.warning(
                "%s has files of release 0.3 that no upgrade has read; delete them if you like", self._folder
            )
        # Any reducer may free the keys. Their starts are staggered, since the first nearly always succeeds.
        delay_s = sorted(self._everyone()).index(self._name) * ANSWER_TIMEOUT_S
        while state.stage != "freed":
            await asyncio.sleep(delay_s)
            try:
                state = await self._change(lambda _: None) or MigrationState("freed")
                if state.stage != "freed":
                    async with self._ledger() as ledger:
                        await ledger.free()
                    await self._change(lambda state: state and replace(state, stage="freed"))
                    logger.info("freed the ledger's copy of the old jobs")
                    return
            except Unavailable:
                delay_s = max(delay_s, SLOW_POLL_S)


async def _logging_failure(work: Callable[[], None]) -> None:
    try:
        await asyncio.to_thread(work)
    except OSError as error:
        logger.warning("cannot change the files of release 0.3: %s", error)
