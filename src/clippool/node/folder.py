"""A node's data folder."""

import contextlib
import fcntl
import logging
import os
import shutil
import time
import zlib
from pathlib import Path
from typing import Literal

import msgspec

from clippool.model.cluster import WAITING_FILE, Node
from clippool.model.errors import Conflict, Invalid
from clippool.model.files import make_folder, sync_folder, write_whole
from clippool.node.config import Config
from clippool.node.guard import Roster

log = logging.getLogger(__name__)

LOCK_TIMEOUT_S = 3  # a killed supervisor's children take a moment to die
LOG_WAITING_EVERY_S = 30
OWED = ".owed"  # ends the name of a folder that was set aside, until the cluster has what is in it
_CHECKSUM_KEY = b',"checksum":'


class Known(msgspec.Struct, frozen=True, kw_only=True):
    """`known.json`: the cluster as this node last saw it, for when the config is out of date."""

    version: Literal[1] = 1
    cluster_id: str
    nodes: list[Node]
    roster: Roster
    etcd: tuple[int, ...] | None = None  # the version that last served from this folder
    removed_hosts: list[str] = []  # that the config or the roster has, and the ledger was seen not to
    log_recovered: int | None = 0  # the `recovered` of the roster under which its log was written, if known


def _with_checksum(known: bytes) -> bytes:
    return b"%s%s%d}" % (known[:-1], _CHECKSUM_KEY, zlib.crc32(known))


def _read_known(path: Path) -> Known | None:
    """None if it is missing or damaged. Releases before 0.6 wrote no checksum."""
    with contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
        head, has_checksum, _ = (stored := path.read_bytes()).partition(_CHECKSUM_KEY)
        if not has_checksum or stored == _with_checksum(head + b"}"):
            return msgspec.json.decode(stored, type=Known)
    return None


class DataFolder:
    """Building one takes the folder's lock, for as long as this process or a child of it lives."""

    def __init__(self, config: Config, name: str) -> None:
        self.path, self._configured = config.data_dir(name), config.nodes
        self.ledger = self.path / "ledger"
        self.lock_fd = _lock(self.path)
        self._written: str | None = ""
        self._logged = ("", 0.0)
        self._has_data = False
        roster = Roster(int(config.settings.founded), [node for node in config.nodes if node.ledger])
        self.known = Known(
            cluster_id=config.settings.id, nodes=config.nodes, roster=roster, log_recovered=None
        )
        if not (saved := _read_known(self.path / "known.json")):
            self.remember()  # start afresh; the other nodes will supply what the file held
            return
        if saved.cluster_id != config.settings.id:
            raise Conflict(f"{self.path} holds the data of another cluster: move it away")
        self.known = saved

    def possible_nodes(self) -> list[Node]:
        """The nodes of the config and those last heard of, since either list may be out of date."""
        older = *self._configured, *self.known.roster.voters
        return [*self.known.nodes, *(node for node in older if node.host not in self.known.removed_hosts)]

    def unlisted_hosts(self) -> set[str]:
        """The hosts of `possible_nodes` that the ledger did not list when it was last read."""
        return {node.host for node in self.possible_nodes()} - {node.host for node in self.known.nodes}

    def reducer(self, index: int) -> Path:
        return self.path / f"reducer-{index}"

    def asides(self) -> list[Path]:
        """Reducers' folders from before the cluster was started afresh, or went on without them."""
        return sorted(wal.parent for wal in self.path.glob("aside-*/wal"))

    def has_data(self) -> bool:
        """Whether a reducer has logged anything here, which it does only once it has reached a ledger."""
        with contextlib.suppress(OSError):
            self._has_data = self._has_data or any(self.path.glob("reducer-*/wal/*.log"))
        return self._has_data

    def free_bytes(self) -> int:
        return shutil.disk_usage(self.path).free

    def remember(self, **changes: object) -> None:
        self.known = msgspec.structs.replace(self.known, **changes)
        try:
            write_whole(self.path / "known.json", _with_checksum(msgspec.json.encode(self.known)))
        except OSError as error:
            log.warning("cannot write known.json: %s", error.strerror)

    def adopt(self, roster: Roster) -> None:
        known = self.known.roster
        if roster.order > known.order:
            self.known = msgspec.structs.replace(self.known, roster=roster)
            if msgspec.structs.replace(roster, index=known.index) != known or known.index <= 1:
                self.remember()

    def set_waiting(self, reason: str | None) -> None:
        """Reducers show the reason at /healthz."""
        if reason and (reason != self._logged[0] or time.monotonic() > self._logged[1] + LOG_WAITING_EVERY_S):
            log.info("waiting", extra={"reason": reason})
            self._logged = (reason, time.monotonic())
        if reason != self._written:
            with contextlib.suppress(OSError):  # a full disk: the next call tries again
                self._write_waiting(reason)
                self._written = reason

    def _write_waiting(self, reason: str | None) -> None:
        """The file is renamed and never deleted, so that it can appear, if only empty, on a full disk."""
        path, spare = self.path / WAITING_FILE, self.path / f"{WAITING_FILE}.partial"
        self._written = ""
        if reason is None:
            with contextlib.suppress(FileNotFoundError):
                path.replace(spare)
        else:
            try:
                spare.write_text(reason)
            finally:
                spare.replace(path)

    def sync_ledger(self) -> None:
        """etcd syncs its files, but not every folder that it makes them in."""
        with contextlib.suppress(OSError):  # etcd finds a failed disk itself
            for folder in (*self.ledger.glob("member/*/"), self.ledger / "member", self.ledger, self.path):
                sync_folder(folder)

    def set_ledger_aside(self, why: str) -> None:
        """The last copy that was set aside is kept, for an operator to look at or delete."""
        if any(self.ledger.glob("member/wal/*.wal")):
            aside = self.path / "ledger.aside"
            log.warning("moving the ledger's files aside", extra={"reason": why, "to": aside})
            shutil.rmtree(aside, ignore_errors=True)
            self.ledger.rename(aside)
        shutil.rmtree(self.ledger, ignore_errors=True)


def _lock(folder: Path) -> int:
    try:
        make_folder(folder, 0o700)
        descriptor = os.open(folder, os.O_RDONLY)
    except OSError as error:
        raise Invalid(f"cannot use {folder}: {error.strerror}") from None
    give_up_at = time.monotonic() + LOCK_TIMEOUT_S
    while time.monotonic() < give_up_at:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return descriptor
        except BlockingIOError:
            time.sleep(0.02)
    os.close(descriptor)
    raise Conflict(f"another `clippool node` is using {folder}")
