"""A supervisor's part in the continuous backup: it runs the shipper while that is this node's turn.

The turn goes to the node that has failed least since the last good round, then to the one that has it, and
then by name. This needs no ledger, so it works in an outage. Nodes that cannot hear each other may both take
the turn, which a series allows. See `series.py`.

A node that an upgrade has ended without would drop newer fields from the series. It knows only that rule, so
the others tell it of fewer than no failures.
"""

import asyncio
import logging
import os
import socket
import sys
import time
from collections.abc import Awaitable, Callable
from contextlib import closing, suppress

import msgspec

from clippool.model.cluster import BackupView, Node
from clippool.model.errors import Unavailable
from clippool.node import link
from clippool.node.backup.stores import REQUEST_TIMEOUT_S
from clippool.node.children import running
from clippool.node.config import BackupSettings, Config
from clippool.node.folder import DataFolder

log = logging.getLogger(__name__)

MAX_POLL_S = 2
STALL_S = 30  # past its interval, before a silent shipper is ended. Each failure in a row adds as much again
MAX_STALL_S = 600
SLOWEST_BYTES_PER_S = (
    2**16
)  # an object that is being sent gets this much more time, up to the store's own limit
STOP_TIMEOUT_S = 1
LEAD_FORMAT, LEAD_FOR_EACH_FORMAT = 13, 10**9
# The shipper keeps some freed memory for its next part, since a first touch of a page costs more than a copy.
SHIPPER_ENV = {
    "GLIBC_TUNABLES": f"glibc.malloc.arena_max=1:glibc.malloc.mmap_max=0:glibc.malloc.trim_threshold={2**28}",
    "OPENBLAS_NUM_THREADS": "1",
}


class Order(msgspec.Struct):
    folder: str
    node: str
    nodes: list[Node]
    backup: BackupSettings
    series: str  # its name, if known, for when the ledger is down
    begun: str = ""  # the location of a series that some keeper has seen whole
    was_gone: bool = False  # the store's folder itself, so somebody has made it anew. A mount point stays


class Progress(msgspec.Struct):
    series: str = ""
    whole_at: float | None = None  # by the machine's monotonic clock, if the round caught up
    lacks: list[str] = []
    failure: str | None = None
    sending: int | None = None  # within a round: it is about to call the store, with so many bytes
    is_gone: bool = False  # with a failure: the store's folder does not exist


class Standing(msgspec.Struct):
    """What one keeper tells the others."""

    failures: int  # less its lead over earlier releases
    has_turn: bool
    series: str
    view: BackupView
    news_age_s: float  # since the round or the failure that `view` tells of


class Keeper:
    def __init__(
        self,
        config: Config,
        settings: BackupSettings,
        node: Node,
        folder: DataFolder,
        show: Callable[[BackupView], Awaitable[int]],
    ) -> None:
        self._config, self._settings, self._name, self._folder = config, settings, node.name, folder
        self._show, self._poll_s = show, min(MAX_POLL_S, settings.every_s)
        self._link = link.Link(config.tls(node.name), link.REPORT_TIMEOUT_S, keeps=True)
        self._shipping: asyncio.Task[None] | None = None
        self._failures, self._lead, self._series = 0, 0, ""
        self._store = settings.to.rstrip("/")  # that the age is of. The holder's config may name another
        self._holder: str | None = None  # of the turn
        self._whole_at: float | None = None
        self._problem: str | None = None
        self._news_at, self._was_gone = float("-inf"), False

    def standing(self) -> Standing:
        age_s = None if self._whole_at is None else time.monotonic() - self._whole_at
        location = f"{self._store}/{self._series}".rstrip("/")
        view = BackupView(location=location, node=self._holder, age_s=age_s, problem=self._problem)
        return Standing(
            self._failures - self._lead,
            bool(self._shipping and not self._shipping.done()),
            self._series,
            view,
            time.monotonic() - self._news_at,
        )

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            group.create_task(self._keep_showing())
            while True:
                await asyncio.sleep(self._poll_s)
                await self._choose_holder()
                if self._holder != self._name and self._shipping:
                    self._shipping.cancel()
                elif self._holder == self._name and not self.standing().has_turn:
                    self._shipping = group.create_task(self._ship())

    async def _keep_showing(self) -> None:
        while True:
            if (known_format := await self._show(self.standing().view)) >= LEAD_FORMAT:
                self._lead = known_format * LEAD_FOR_EACH_FORMAT
            await asyncio.sleep(self._poll_s)

    def _nodes(self) -> list[Node]:
        return self._folder.known.nodes or self._config.nodes

    async def _ask(self, nodes: list[Node]) -> dict[str, Standing]:
        found = {}

        async def ask(node: Node) -> None:
            with suppress(Unavailable):
                found[node.name] = await self._link.call(node, link.AskKeeper(), Standing)

        await asyncio.gather(*(ask(node) for node in nodes if node.name != self._name))
        return found

    async def _choose_holder(self) -> None:
        """While the holder is well, the other nodes ask only it."""
        asked_at = time.monotonic()
        found = await self._ask([node for node in self._nodes() if node.name == self._holder])
        if not any(one.has_turn and one.failures <= -self._lead for one in found.values()):
            found = await self._ask(self._nodes()) | {self._name: self.standing()}
        self._holder = min(found, key=lambda name: (found[name].failures, not found[name].has_turn, name))
        latest = min(found.values(), key=lambda one: one.news_age_s)
        if (news_at := asked_at - latest.news_age_s) > self._news_at:
            self._news_at, self._series, self._problem = news_at, latest.series, latest.view.problem
            self._store = latest.view.location.removesuffix(latest.series).rstrip("/")
            self._whole_at = None if latest.view.age_s is None else asked_at - latest.view.age_s
            self._failures *= bool(self._problem)

    async def _ship(self) -> None:
        await asyncio.sleep(min(self._failures * self._poll_s, self._settings.every_s))
        try:
            failure = await self._run_shipper()
        except TimeoutError:
            failure = "a round took too long"
        except (OSError, ValueError) as error:
            failure = f"its process failed: {error}"
        self._failures, self._problem = self._failures + 1, f"it failed: {failure}"
        self._news_at = time.monotonic()
        log.warning("the backup failed, and will be tried again", extra={"reason": failure})

    async def _run_shipper(self) -> str:
        """Returns why it ended."""
        command = [sys.executable, "-P", "-m", "clippool.node.backup.shipper"]
        begun = "" if self._whole_at is None else self.standing().view.location
        facts = self._settings, self._series, begun, self._was_gone
        order = Order(str(self._config.folder), self._name, self._nodes(), *facts)
        env, (ours, theirs) = os.environ | SHIPPER_ENV, socket.socketpair()
        reader, writer = await asyncio.open_connection(sock=ours)
        with theirs, closing(writer):
            writer.write(msgspec.json.encode(order) + b"\n")
            end = theirs.fileno()
            async with running(command, env, None, STOP_TIMEOUT_S, stdin=end, stdout=end):
                theirs.close()
                stall_s = 2 * self._settings.every_s + min(STALL_S * (1 + self._failures), MAX_STALL_S)
                sending_s = 0.0
                while line := await _read_line(reader, stall_s + sending_s):
                    if (progress := msgspec.json.decode(line, type=Progress)).failure:
                        self._was_gone |= progress.is_gone
                        return progress.failure
                    sending_s = min((progress.sending or 0) / SLOWEST_BYTES_PER_S, REQUEST_TIMEOUT_S)
                    if progress.sending is not None:
                        continue
                    store, self._was_gone = self._settings.to.rstrip("/"), False
                    if progress.whole_at or (store, progress.series) != (self._store, self._series):
                        self._store, self._whole_at = store, progress.whole_at
                    self._failures, self._series, self._news_at = 0, progress.series, time.monotonic()
                    self._problem = f"it may lack {'; and '.join(progress.lacks)}" if progress.lacks else None
        return "its process ended"


async def _read_line(reader: asyncio.StreamReader, timeout_s: float) -> bytes:
    """Python 3.11's `wait_for` would drop a cancellation that comes together with the line."""
    async with asyncio.timeout(timeout_s):
        return await reader.readline()
