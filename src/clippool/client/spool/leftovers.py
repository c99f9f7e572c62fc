"""Finds the reports that programs have left in their default spools.

Nothing sends those unasked, since a job's id may since have been used for another run.
"""

import logging
import os
import shlex
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

from clippool import program
from clippool.client.names import job_id_of, job_name
from clippool.client.records import Source, by_job
from clippool.client.spool import failed, failing, origins, refused
from clippool.client.spool.default_spool import is_private, remove, remove_log, write_log
from clippool.client.spool.locks import HAS_LOCKS, is_locked
from clippool.client.spool.origins import Origin
from clippool.client.spool.report_log import MAGIC, SUFFIX, Account, Contents
from clippool.client.spool.segments import read_entries
from clippool.client.spool.synced import Spool
from clippool.model.errors import Invalid

MAX_NAMED = 3  # folders in a warning, and jobs for each
PARTS = "resend-" + 8 * "[0-9a-f]"  # a named spool inside a default one, with one cluster's reports

log = logging.getLogger("clippool.reporter")


def _by_job(account: Account) -> Iterator[tuple[Source, int, bytes]]:
    for source, held in account.unsettled.items():
        for key, records in by_job(bytes(held), source).items():
            yield source, key, bytes(records)


def _jobs_in(path: Path) -> Counter[str]:
    """For a file of a named spool."""
    counts = Counter[str]()
    if path.suffix in (failed.SUFFIX, refused.FAILURE_SUFFIX):
        counts[failed.read(path).job] = 1
    elif path.suffix in (".spool", refused.SUFFIX):
        for entry in read_entries(path.read_bytes(), path):
            for key, records in by_job(entry.records, entry.source).items():
                counts[entry.job or job_name(key)] += len(records) // entry.source.record_bytes
    return counts


class Leftover(NamedTuple):
    """One program's folder. It has no accounts if it holds only what an earlier `resend` could not send."""

    folder: Path
    accounts: list[Account]

    def jobs(self) -> Counter[str]:
        """How many unsent reports each job has, including reports of failures."""
        counts = Counter(one.job for account in self.accounts for one in account.failures.values())
        for account in self.accounts:
            for source, key, records in _by_job(account):
                counts[job_name(key)] += len(records) // source.record_bytes
        for path in self.folder.glob(f"{PARTS}/*"):
            with suppress(OSError, Invalid):  # `resend` says what is wrong with it
                counts.update(_jobs_in(path))
        return counts

    def __str__(self) -> str:
        jobs = self.jobs()
        names = ", ".join(list(jobs)[:MAX_NAMED]) + (", ..." if len(jobs) > MAX_NAMED else "")
        what = f"{jobs.total():,} report(s) of {names}" if jobs else "reports"
        return f"{what} that may not be saved. To send them: clippool resend {shlex.quote(str(self.folder))}"


def _unsent_in(path: Path) -> list[Account]:
    if not MAGIC.startswith((data := path.read_bytes())[: len(MAGIC)]):
        raise OSError("it is not a spool of this version")
    return [one for one in Contents(data).accounts.values() if one.pending or one.failures]


def _leftover_in(folder: Path, paths: list[Path]) -> Leftover | None:
    accounts = [account for path in paths if path.suffix == SUFFIX for account in _unsent_in(path)]
    has_others = any(
        path.suffix not in (SUFFIX, ".lock", ".new") and path.name != failing.NAME for path in paths
    )
    return Leftover(folder, accounts) if accounts or has_others else None


def _remove_all(folder: Path, paths: list[Path]) -> None:
    failing.clear(folder)
    remove(*paths) if paths else folder.rmdir()


def find() -> Iterator[Leftover]:
    """What this user's ended programs have left, newest first. A folder with nothing unsent is deleted."""
    for folder in sorted(Path(program.home()).glob(f"{program.FOLDER_PREFIX}*"), reverse=True):
        with suppress(OSError, ValueError):
            # Kubernetes lets a pod's group write to all that is on its volume.
            if str(folder) == program.folder or not is_private(folder, others=0o002):
                continue
            paths = list(folder.iterdir())
            if any(is_locked(path) for path in paths if path.suffix == ".lock"):
                continue
            first = folder.name.rpartition("-")[2]
            if leftover := _leftover_in(folder, paths):
                yield leftover
            elif program.pid_in(first) == os.getpid() or not program.is_running(first):
                _remove_all(folder, paths)


@cache
def warn_of_others() -> None:
    """Tell the user, once for each program, of what earlier ones have left."""
    if HAS_LOCKS and len(program.lineage) == 1 and not program.is_child():
        with suppress(OSError):
            for number, leftover in enumerate(find()):
                if number == MAX_NAMED:
                    log.warning("still earlier programs left reports too. To list them: clippool resend")
                    break
                log.warning("an earlier program left %s", leftover)


def warn_of_own() -> None:
    """Tell the user of what this program leaves, as its last process ends."""
    folder, own = Path(program.folder), "-".join(program.lineage)
    with suppress(OSError):
        paths = [
            one for one in folder.iterdir() if one.stem == own or not is_locked(one.with_suffix(".lock"))
        ]
        if not program.has_living_ancestor() and (leftover := _leftover_in(folder, paths)):
            _warn_once(f"this program leaves {leftover}")


@cache
def _warn_once(text: str) -> None:
    log.warning("%s", text)


def make_sendable(folder: Path, cluster: Origin | None) -> tuple[list[Path], list[str]]:
    """The named spools that have this folder's reports for that cluster, or for any, and why some are left.

    A default spool's logs are first moved into such a spool.
    """
    parts, left = list[Path](), list[str]()
    for part in folder, *sorted(folder.glob(PARTS)):
        try:
            others = [one for one in origins.read(part) if cluster and not one.is_like(cluster)]
        except (OSError, Invalid) as error:
            left.append(f"{part} is left unsent, since it cannot say which cluster it is for: {error}")
        else:
            left += [origins.for_another(part, one) for one in others[:1]]
            parts += [] if others else [part]
    if not (logs := sorted(folder.glob(f"*{SUFFIX}"))):
        return parts, left
    if parts in ([], [folder]):
        parts.append(folder / f"resend-{os.urandom(4).hex()}")
    spool = Spool(parts[-1])
    try:
        for path in logs:
            try:
                left += _move(path, spool, cluster)
            except FileNotFoundError:
                pass
            except OSError as error:
                left.append(f"{path} is left unsent: {error.strerror or error}")
    finally:
        spool.close()
    return parts, left


def _move(path: Path, spool: Spool, cluster: Origin | None) -> list[str]:
    if is_locked(path.with_suffix(".lock")):
        return [f"{path} is left to the running process that has locked it"] if _unsent_in(path) else []
    others = []
    for account in _unsent_in(path):
        if cluster and not account.opened.origin.is_like(cluster):
            others.append(account)
        elif not _copy(account, spool):
            raise Invalid(f"{path.parent} cannot be written: copy it to a disk with room, and send that")
    spool.sync()
    if not others:
        remove_log(path)
        return []
    write_log(path, others)
    return [origins.for_another(path, others[0].opened.origin)]


def _copy(account: Account, spool: Spool) -> bool:
    try:
        origins.add(spool.folder, account.opened.origin)
    except OSError:
        return False
    return all(
        one.failure and spool.keep_failure(failed.Failed.of(one.job, one.failure, one.generation, one.at_ms))
        for one in account.failures.values()
    ) and all(
        spool.append(source, job_id_of(key) or "", records) for source, key, records in _by_job(account)
    )


def remove_if_sent(folder: Path) -> None:
    """Delete a default spool, or a part of one, as far as it has nothing left."""
    with suppress(OSError):
        for part in folder.glob(PARTS):
            remove_if_sent(part)
        paths = [one for one in folder.iterdir() if one.name != failing.NAME]
        is_spent = all(one.suffix in (origins.SUFFIX, ".lock") and not is_locked(one) for one in paths)
        if is_spent and (folder.name.startswith(program.FOLDER_PREFIX) or folder.match(PARTS)):
            _remove_all(folder, paths)
