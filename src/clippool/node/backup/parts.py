"""A series' closed jobs. Each *part* is a small backup file, and is numbered by when its newest job closed.

A *mark* is a hash that stands for one record of an archive: a result, its counted reports, or a state of its
late reports. Each part has a list of its jobs and their marks. So what is saved, and where a job lies, is
known without reading any part. A job may be in several parts, of which only one has its counted reports.
"""

import time
from array import array
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import numpy as np

from clippool.model.errors import Invalid
from clippool.model.rows import Rows
from clippool.model.spec import key_of
from clippool.node.backup import backup_file
from clippool.node.backup.backup_file import InMemory, screened
from clippool.node.backup.series import CLOSED, MARKS, RETRIES_S, Series, number_of
from clippool.protocol.job.amendments import Amendments
from clippool.protocol.reports.late import ranked
from clippool.protocol.reports.values import NO_REPORTS
from clippool.storage.archive import Kind
from clippool.storage.encoding import CheckedJob, unpack_reports
from clippool.storage.folder import verified, with_checksum
from clippool.storage.index import Keys, mixed
from clippool.storage.late_packed import union
from clippool.storage.late_tags import unfound
from clippool.storage.segment import TABLE

MARK = np.dtype([("key", "<u8"), ("closed_ms", "<u8"), ("mark", "<u8")])
PART_BYTES = 32 * 2**20  # a part ends with the page that passes this
MERGED_AT_ONCE = 16
TIERS_BYTES = 2**18, 2**21, PART_BYTES // 4  # only parts of like sizes are merged, so few bytes move twice
READERS = 16
WITH_REPORTS = "-reports"


def no_marks() -> Rows:
    return np.zeros(0, MARK)


def marks_of(kind: Kind, records: Rows) -> Rows:
    marks = np.zeros(len(records), MARK)
    marks["key"], marks["closed_ms"] = records["key"], records["closed_ms"]
    state = records["tag"] if kind == "late" else np.uint64(key_of(kind))
    marks["mark"] = mixed(mixed(mixed(records["key"]) ^ records["closed_ms"]) ^ state)
    return marks


def erasures_in(marks: Rows, amended: Amendments) -> Rows:
    """The marks that a part gains once it has only tombstones of its deleted jobs.

    Each deletion of a job by the same id gives another mark.
    """
    erasures = marks[np.isin(marks["key"], np.fromiter(amended.deleted, np.uint64, len(amended.deleted)))]
    earlier = np.array([len(amended.deleted[key]) - 1 for key in erasures["key"].tolist()], np.uint64)
    erasures["mark"] = mixed(erasures["key"] ^ np.uint64(key_of("erased"))) + earlier
    return erasures


def interruptions_of(keys: Keys) -> Keys:
    """The marks which say that a restore made these jobs' results."""
    marks: Keys = mixed(keys ^ np.uint64(key_of("interrupted")))
    return marks


def distinct(marks: Iterable[Rows]) -> Rows:
    joined = np.concatenate([no_marks(), *marks])
    return joined.take(np.unique(joined["mark"], return_index=True)[1])


def add(series: Series, data: bytes, marks: Rows, has_reports: bool) -> str:
    name = series.add(CLOSED, int(marks["closed_ms"].max()), data, WITH_REPORTS * has_reports)
    series.put(MARKS, name, with_checksum(marks.tobytes()))
    return name


def read_marks(series: Series, names: Iterable[str]) -> dict[str, Rows]:
    """A part whose list is lost is read instead. A gone one is left out.

    It then vouches only for its results, and for none if it is damaged, since an operator may delete it.
    """

    def read(name: str) -> tuple[str, Rows | None]:
        with suppress(FileNotFoundError):
            if data := verified(series.get(MARKS, name)):
                return name, np.frombuffer(data, MARK)
        with suppress(FileNotFoundError):
            found = list(_jobs_in(InMemory(name, series.get(CLOSED, name)), []))
            records = [(job.closed.key, job.closed.closed_ms, 0, 0, 0) for job in found if job]
            marks = marks_of("results", np.array(records, TABLE))
            if not all(found):
                marks["mark"] = marks["key"]
            return name, marks
        return name, None

    with ThreadPoolExecutor(READERS) as pool:
        return {name: marks for name, marks in pool.map(read, names) if marks is not None}


def all_marks(series: Series) -> dict[str, Rows]:
    """Of every part that can be found, even while a writer merges some."""
    found = dict[str, Rows]()
    for pause_s in 0, *RETRIES_S:
        time.sleep(pause_s)
        names = series.names(CLOSED)
        found |= read_marks(series, names - found.keys())
        if names <= found.keys():
            break
    return {name: found[name] for name in names & found.keys()}


def _jobs_in(part: InMemory, digests: list[Rows]) -> Iterator[CheckedJob | None]:
    try:
        digests.append(backup_file.read_digests(part))
        yield from backup_file.read(part)
    except Invalid:
        yield None


def is_sound(name: str, data: bytes) -> bool:
    return all(_jobs_in(InMemory(name, data), []))


def read(
    parts: Iterable[tuple[str, bytes]], marks: Mapping[str, Rows], digests: list[Rows]
) -> Iterator[CheckedJob | None]:
    """As `backup_file.read`, with each job's copies merged. `digests` gets those of the parts.

    A running cluster may add copies after the marks were read. So late reports can follow a job that was
    already given. They come last, with empty bytes for the counted reports.
    """
    given = array("Q")  # the jobs whose counted reports were found
    keys = np.concatenate([no_marks()["key"], *map(_keys_of_results, marks.values())])
    keys, copies = np.unique(keys, return_counts=True)
    to_come = Counter(dict(zip(keys[copies > 1].tolist(), copies[copies > 1].tolist(), strict=True)))
    # By key, and then by nonce and time. After a loss an id may be used again, or a job may close again.
    held: dict[int, dict[tuple[int, int], CheckedJob]] = {}
    for name, data in parts:
        for job in _jobs_in(InMemory(name, data), digests):
            if job and job.packed.counted:
                given.append(_identity(job))
            if not job or ((key := key_of(job.closed.summary.id)) not in to_come and not _has_only_late(job)):
                yield job
                continue
            earlier = held.setdefault(key, {}).get(result := (job.closed.nonce, job.closed.closed_ms))
            held[key][result] = _merged(earlier, job) if earlier else job
            to_come[key] -= 1
            if to_come[key] <= 0 and not any(map(_has_only_late, held[key].values())):
                yield from held.pop(key).values()
    rest = [job for jobs in held.values() for job in jobs.values()]
    are_given = np.isin(np.fromiter(map(_identity, rest), np.uint64), np.array(given, np.uint64))
    for job, is_given in zip(rest, are_given, strict=True):
        is_addition = is_given and _has_only_late(job)
        yield job._replace(packed=job.packed._replace(counted=b"")) if is_addition else job


def _keys_of_results(marks: Rows) -> Keys:
    """A key comes once for each of its results."""
    firsts = np.unique(marks["key"] ^ mixed(marks["closed_ms"]), return_index=True)[1]
    keys: Keys = marks["key"].take(firsts)
    return keys


def shared_keys(marks: Iterable[Rows]) -> set[int]:
    """Those with more than one result."""
    keys, counts = np.unique(_keys_of_results(np.concatenate([no_marks(), *marks])), return_counts=True)
    return set(keys[counts > 1].tolist())


def results_of(series: Series, keys: Set[int], since_ms: int) -> Iterator[CheckedJob]:
    """At least those that closed since then, and can be read."""
    lists = read_marks(series, (name for name in series.sizes(CLOSED) if number_of(name) >= since_ms))
    wanted = np.fromiter(keys, np.uint64, len(keys))
    lists = {name: marks for name, marks in lists.items() if np.isin(marks["key"], wanted).any()}
    found = read(((name, series.get(CLOSED, name)) for name in lists), lists, [])
    return (job for job in found if job and job.closed.key in keys)


def _identity(job: CheckedJob) -> int:
    return key_of(job.closed.summary.id) ^ job.closed.closed_ms


def _has_only_late(job: CheckedJob) -> bool:
    return bool(job.packed.late and not job.packed.counted) and job.closed.digest != NO_REPORTS


def _merged(one: CheckedJob, other: CheckedJob) -> CheckedJob:
    if one.closed.is_deleted or other.closed.is_deleted:
        return one if one.closed.is_deleted else other
    if one.closed.body != other.closed.body:  # it closed twice, by clocks that gave the same millisecond
        return one
    late = union(one.packed.late, other.packed.late)
    packed = one.packed._replace(counted=one.packed.counted or other.packed.counted, late=late)
    lacked = sorted({tag for job in (one, other) if job.lacks_late for tag in job.late_tags})
    # A replica that missed some has a tag which only its own copy gives.
    for rows in late, one.packed.late, other.packed.late:
        lacked = lacked and unfound(lacked, [ranked([unpack_reports(rows)])] if rows else [])
    if lacked or (one.lacks_late and other.lacks_late):
        return CheckedJob(one.closed, packed, True, tuple(lacked))
    return CheckedJob(one.closed, packed, False, tuple({*one.late_tags, *other.late_tags}))


def next_to_compact(sizes: Mapping[str, int], expired_before_ms: float) -> list[str]:
    """Some small parts, or else one whose reports have all expired."""
    for low, high in zip((0, *TIERS_BYTES), TIERS_BYTES, strict=False):
        chosen, total = [], 0
        for name in (name for name, size in sizes.items() if low <= size < high):
            chosen.append(name)
            if (total := total + sizes[name]) >= PART_BYTES or len(chosen) == MERGED_AT_ONCE:
                return chosen
    return [name for name in sizes if name.endswith(WITH_REPORTS) and number_of(name) < expired_before_ms][:1]


def compact(
    series: Series, names: list[str], expired_before_ms: float, amended: Amendments | None = None
) -> tuple[str | None, list[str]]:
    """Rewrite the parts as one, less what is expired or deleted. Returns its name, or the damaged parts."""
    amended = amended or Amendments()
    parts, digests = [(name, series.get(CLOSED, name)) for name in names], list[Rows]()
    if len(marks := read_marks(series, names)) < len(names):
        raise FileNotFoundError("another writer has merged one of the parts")
    if not all(found := list(read(parts, marks, digests))):
        return None, [name for name, data in parts if not is_sound(name, data)]
    jobs = [
        job._replace(packed=job.packed._replace(counted=None, late=None))
        if job.closed.closed_ms < expired_before_ms
        else job
        for job in sorted(
            (screened(job, amended) for job in found if job), key=lambda job: -job.closed.closed_ms
        )
    ]
    with backup_file.writing_in_memory() as writer:
        writer.add([job.packed for job in jobs])
        for number, job in enumerate(jobs, 1):
            writer.header.lacking_late += [number] * job.lacks_late
            if job.late_tags and (job.packed.late or job.lacks_late):
                writer.header.late_tags[number] = list(job.late_tags)
        writer.add_digests(np.unique(np.concatenate(digests)))
        held = distinct(marks.values())
        name = add(
            series, writer.contents(), distinct([held, erasures_in(held, amended)]), writer.has_reports
        )
    series.retire(CLOSED, names, [name])
    series.delete(MARKS, *names)
    return name, []
