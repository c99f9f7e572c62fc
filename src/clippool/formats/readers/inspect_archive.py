"""An Inspect AI log from its `.eval` archive."""

import io
import json
import struct
import sys
import zlib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache, partial
from typing import Any

from clippool.formats.readers import inspect_tasks
from clippool.formats.readers.inspect_metrics import Log, all_declared, options_in, reducers_of
from clippool.formats.readers.inspect_scores import Reduction, run_of
from clippool.formats.readers.sources import Source, Torn
from clippool.formats.rules import Rules
from clippool.model.errors import Invalid

if sys.version_info >= (3, 14):
    import zipfile

    from compression.zstd import ZstdDecompressor, ZstdError
else:
    from backports.zstd import ZstdDecompressor, ZstdError, zipfile

_JOURNAL = "_journal/summaries/"
_CUT_IN_SUMMARIES = ("invalidation", "metadata", "scores")
_IN_SUMMARIES = ("id", "epoch", "input", "error", "started_at", *_CUT_IN_SUMMARIES)
_CUT_MARKS = ("...", "Key removed from summary (> 1k)")
_MAX_MEMBER_BYTES = 2**31
_MEMBER = struct.Struct(
    "<8xH16xHH"
)  # of a local header: the compression, and the lengths of the name and extras


class _Archive:
    def __init__(self, archive: zipfile.ZipFile) -> None:
        self._archive, self.names = archive, set(archive.namelist())

    def load(self, name: str) -> Any:
        if self._archive.getinfo(name).file_size > _MAX_MEMBER_BYTES:
            raise ValueError(f"{name} is larger than {_MAX_MEMBER_BYTES:,} bytes")
        return json.loads(self._archive.read(name))

    def under(self, folder: str) -> list[str]:
        names = (name for name in self.names if name.startswith(folder) and name.endswith(".json"))
        return sorted(names, key=lambda name: (len(name), name))

    def records(self) -> Iterator[Any]:
        """Each sample whole, with its transcript."""
        return map(self.load, self.under("samples/"))


def _whole_members(data: bytes) -> io.BytesIO:
    """A new archive of the members that are whole, from one that lacks the index at its end."""
    members, at = dict[str, bytes](), 0
    while 0 <= (at := data.find(b"PK\x03\x04", at)) <= len(data) - _MEMBER.size:
        method, name, extras = _MEMBER.unpack_from(data, at)
        at += _MEMBER.size + name + extras
        path, content = data[at - extras - name : at - extras].decode(), bytearray()
        unpacker = (
            zlib.decompressobj(-zlib.MAX_WBITS) if method == zipfile.ZIP_DEFLATED else ZstdDecompressor()
        )
        while not unpacker.eof and at < len(data) and len(content) <= _MAX_MEMBER_BYTES:
            content += unpacker.decompress(piece := data[at : at + io.DEFAULT_BUFFER_SIZE])
            at += len(piece) - len(unpacker.unused_data)
        members |= {path: bytes(content)} if unpacker.eof else {}
    with zipfile.ZipFile(file := io.BytesIO(), "w") as archive:
        for path, whole in members.items():
            archive.writestr(path, whole)
    return file


@contextmanager
def _opened(source: Source, notes: list[str]) -> Iterator[_Archive]:
    try:
        with source.open() as file:
            is_whole = zipfile.is_zipfile(file)
            file.seek(0)
            notes += [] if is_whole else ["the archive is cut short, so only its whole samples are read"]
            with zipfile.ZipFile(file if is_whole else _whole_members(file.read())) as archive:
                yield _Archive(archive)
    except (
        zipfile.BadZipFile,
        zlib.error,
        ZstdError,
        AttributeError,
        EOFError,
        KeyError,
        RuntimeError,
        TypeError,
        ValueError,
    ) as error:
        raise Invalid(f"the archive is damaged: {error}") from None


def unpack(source: Source, rules: Rules, notes: list[str]) -> Log:
    """The `.json` form of an `.eval` archive. Transcripts stay packed where the summaries will do."""
    with _opened(source, notes) as archive:
        names, load = archive.names, archive.load
        if header := next((name for name in ("header.json", "_journal/start.json") if name in names), None):
            # A run that is unfinished, or was killed, has only its journal of summaries.
            parts = names & {"summaries.json"} or archive.under(_JOURNAL)
            samples = [sample for part in parts for sample in load(part)]
            if notes and "summaries.json" not in names:  # it was cut short, perhaps before they were written
                samples = [{key: one.get(key) for key in _IN_SUMMARIES} for one in archive.records()]
            reductions = load("reductions.json") if "reductions.json" in names else None
            log: Log = {**load(header), "samples": samples, "reductions": reductions}
            if _summaries_fall_short(log, rules):
                full = {
                    run_of(record): {key: record.get(key) for key in _CUT_IN_SUMMARIES}
                    for record in archive.records()
                }
                log["samples"] = [sample | full.get(run_of(sample), {}) for sample in samples]
            return log | {inspect_tasks.WHOLE_INPUTS: cache(partial(_whole_inputs, source))}
    if notes:
        raise Torn("the archive is cut short before its first sample")
    raise Invalid("it is a zip archive, but not an Inspect AI log; save a spreadsheet as CSV")


def _whole_inputs(
    source: Source, text_of: Callable[[Any], str] = lambda one: inspect_tasks.input_text(one.get("input"))
) -> dict[str, str]:
    with _opened(source, []) as archive:
        return {str(one["id"]): text_of(one) for one in archive.records()}


def _summaries_fall_short(log: Log, rules: Rules) -> bool:
    """Whether summaries will not do: they cut long metadata, and hide invalidated samples and edited
    scores."""
    keys = {rules.shard_by, rules.group_by}
    keys.update(str(key) for name in ("cluster", "group_key") for key in options_in(all_declared(log), name))
    values = ((sample.get("metadata") or {}).get(key) for sample in log["samples"] for key in keys if key)
    return (
        bool(log.get("invalidated"))
        or any(type(value) is str and value.endswith(_CUT_MARKS) for value in values)
        or any(Reduction(log, reducer).differing for reducer in reducers_of(log))
    )
