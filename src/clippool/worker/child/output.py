"""Puts each rollout's job and number before the lines that it prints, and keeps the end for its trace.

What a subprocess or a native library writes does not pass through here, and has no label.
"""

import contextlib
import io
import os
import sys
from typing import Any

from clippool.worker.child.run import Run, current_run
from clippool.worker.messages import Printed
from clippool.worker.printer import STDERR, STDOUT, write_all
from clippool.worker.traces import OUTPUT_BYTES

MAX_LINE_BYTES = 8192  # that wait for their newline

_streams: dict[str, Any] = {}
_copies: dict[int, int] = {}


class _Labelled(io.BufferedIOBase):
    """It cannot be closed or fail, since other rollouts share it."""

    def __init__(self, file: int, name: str) -> None:
        self._file, self.name = file, f"<{name}>"

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return self._file

    def close(self) -> None:
        pass

    def write(self, data: Any) -> int:
        data = bytes(data)
        if not (run := current_run()):
            _put(self._file, data)
            return len(data)
        run.output = (run.output + data[-OUTPUT_BYTES:])[-OUTPUT_BYTES:]
        run.line = run.line or {}
        text = run.line.pop(self._file, b"") + data
        end = len(text) if len(text) > MAX_LINE_BYTES else max(text.rfind(b"\n"), text.rfind(b"\r")) + 1
        run.line[self._file] = text[end:]
        if end:
            _put_lines(self._file, run, text[:end])
            with run.journal.lock:
                if not run.has_ended:
                    run.journal.write(Printed(run.id, text[:end][-OUTPUT_BYTES:]))
        return len(data)


def _put(file: int, data: bytes) -> None:
    with contextlib.suppress(OSError):
        write_all(_copies.get(file, file), data)


def _put_lines(file: int, run: Run, text: bytes) -> None:
    label = f"[{run.label}] ".encode()
    _put(file, b"".join(label + line + b"\n" for line in text.splitlines()))


def label_output() -> None:
    """Call it once."""
    for file, name in (STDOUT, "stdout"), (STDERR, "stderr"):
        _copies[file] = os.dup(file)
        raw: Any = _Labelled(file, name)
        _streams[name] = io.TextIOWrapper(raw, "utf-8", "backslashreplace", write_through=True)
        _streams[name].mode = "w"
        setattr(sys, name, _streams[name])


def flush_lines(run: Run) -> None:
    lines, run.line = run.line or {}, None
    for file, text in lines.items():
        _put_lines(file, run, text)


def print_for(run: Run, text: str) -> None:
    _put_lines(STDERR, run, text.encode(errors="replace"))


def mend_output() -> bool:
    """Whether a rollout had left a closed file in place of an output, as overlapping redirections do."""
    others = {name: getattr(sys, name) for name in _streams if getattr(sys, name) is not _streams[name]}
    closed = [name for name, stream in others.items() if getattr(stream, "closed", False)]
    for name in closed:
        setattr(sys, name, _streams[name])
    return bool(closed)
