"""Raises an exception in another thread, at a line where that leaves no lock held.

An exception that lands just anywhere can come between a lock's `acquire` and its `try`, or cut a `finally`
short. Every other rollout that needs the lock would then hang. So the thread is traced, and goes on to the
first line at which none of its frames is taking something or giving it back.
"""

import ctypes
import dis
import sys
import sysconfig
import threading
from functools import lru_cache
from types import CodeType, FrameType
from typing import Any

_LOCKING_MODULES = {"logging", "threading", "queue"}
_IMPORTING = "importlib._bootstrap", "_frozen_importlib"
_LIBRARIES = tuple(sysconfig.get_path(name) for name in ("stdlib", "purelib", "platlib"))
_LOCKING_FUNCTIONS = {"__enter__", "__exit__", "__del__", "acquire", "release"}

_due: dict[int, "Interrupter"] = {}  # by thread


class Interrupter:
    """Make it on the thread. Only what `root` calls is interrupted, and only once."""

    def __init__(self, error: type[BaseException], root: CodeType) -> None:
        self._error, self._root = error, root
        self._thread, self._state = threading.get_ident(), _this_state()

    def interrupt(self) -> None:
        """Call it on another thread, and not after `close`."""
        _due[self._thread] = self
        self._mark(sys._current_frames()[self._thread])
        if sys.version_info >= (3, 12):
            sys._settraceallthreads(_on_first_event)
        else:
            ctypes.pythonapi._PyEval_SetTrace(ctypes.c_void_p(self._state), _c_tracer, None)

    def close(self) -> None:
        if _due.pop(self._thread, None):
            sys.settrace(None)

    def _mark(self, frame: FrameType | None) -> None:
        while frame:
            frame.f_trace_opcodes = sys.version_info < (3, 12)  # which sees no line in `while True: pass`
            frame.f_trace, frame = self._trace, frame.f_back

    def _trace(self, frame: FrameType, event: str, _: object) -> Any:
        is_loop = event == "opcode" and frame.f_code.co_code[frame.f_lasti] == dis.opmap["JUMP_BACKWARD"]
        if (event == "line" or is_loop) and self._thread in _due and self._is_safe(frame):
            del _due[self._thread]
            raise self._error  # which also ends the tracing
        return self._trace

    def _is_safe(self, top: FrameType) -> bool:
        frame: FrameType | None = top
        if str(top.f_globals.get("__name__")).startswith(_IMPORTING):
            return False
        while frame and (code := frame.f_code) is not self._root:
            if frame.f_globals.get("__name__") in _LOCKING_MODULES or code.co_name in _LOCKING_FUNCTIONS:
                return False
            if code.co_name == "<module>" and code.co_filename.startswith(_LIBRARIES):
                return False  # other rollouts would find a library half imported
            if frame.f_lasti in _delicate_places(code) or top.f_globals.get("__package__") == __package__:
                return False
            frame = frame.f_back
        return frame not in (None, top)


@lru_cache(1024)
def _delicate_places(code: CodeType) -> set[int]:
    """Those of each `try:`, each `with ...:` and each `finally` block.

    The last two are compiled twice, so their lines are both within a handler and outside it.
    """
    steps, guards = list(dis.get_instructions(code)), dis.Bytecode(code).exception_entries  # type: ignore[attr-defined]
    line_at = {at: line for start, end, line in code.co_lines() for at in range(start, end, 2) if line}
    lines = set[int]()
    for first in (step.offset for step in steps if step.opname == "PUSH_EXC_INFO"):
        handler = range(first, next(guard.target for guard in guards if guard.start <= first < guard.end))
        within = {line_at[at] for at in handler[2::2] if at in line_at}
        lines |= within & {line for at, line in line_at.items() if at < first}
    tries = {step.offset for step in steps if step.opname == "NOP"}  # no handler covers a `pass` either
    return tries | {at for at, line in line_at.items() if line in lines}


def _on_first_event(frame: FrameType, *_: object) -> Any:
    if due := _due.get(threading.get_ident()):
        due._mark(frame)
    sys.settrace(due._trace if due else None)


def _on_first_c_event(_: int, frame: FrameType, *__: int) -> int:
    _on_first_event(frame)
    return 0


_CTracer = ctypes.PYFUNCTYPE(ctypes.c_int, ctypes.c_void_p, ctypes.py_object, ctypes.c_int, ctypes.c_void_p)
_c_tracer = _CTracer(_on_first_c_event)
_this_state = ctypes.PYFUNCTYPE(ctypes.c_void_p)(("PyThreadState_Get", ctypes.pythonapi))
