"""Says whose fault an error was. Only a rollout's own is FAILED, and may get the job's declared score."""

import asyncio
import dis
import errno
import os
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from concurrent.futures import BrokenExecutor
from types import FrameType

from clippool.model.causes import Cause
from clippool.model.errors import NotReady, RetryLater
from clippool.model.preparing import is_of_set_up
from clippool.wire.fleet import Happened
from clippool.wire.work import MAX_RETRY_S
from clippool.worker.child.calls import is_shared
from clippool.worker.child.loop import Task
from clippool.worker.child.offspring import has_lost_a_command
from clippool.worker.child.output import mend_output, print_for
from clippool.worker.child.run import Run
from clippool.worker.messages import Ended
from clippool.worker.scoring import describe, leaves_of
from clippool.worker.traces import trace_of

SHARED_CANCEL_S = 1.0  # in which a cancellation spreads through a future that rollouts share

_OF_THE_PROCESS = {errno.EMFILE, errno.ENFILE}
_OF_THE_MACHINE = {errno.ENOSPC, errno.EDQUOT, errno.EROFS, errno.EIO, errno.ESTALE, errno.ENOMEM}
_SPOILT_WORDS = "can't start new thread", "cannot schedule new futures after"


def verdict_on(
    run: Run, error: BaseException, now: float, has_grown: Callable[[], bool]
) -> tuple[Ended, str]:
    """The draw's end, and why its process should be replaced, if it should."""
    leaves = leaves_of(error)
    if not (real := [each for each in leaves if not isinstance(each, RetryLater)]):
        retry_s = min(max(each.seconds for each in leaves if isinstance(each, RetryLater)), MAX_RETRY_S)
        why = Cause.PREEMPTED if all(isinstance(each, NotReady) for each in leaves) else Cause.NONE
        return Ended(run.id, now, Happened.HANDED_BACK, cause=why, retry_s=retry_s), ""
    causes = [cause for leaf in real for cause in _causes(leaf)]
    spoilt = next(filter(None, (_what_is_spoilt(run, cause, has_grown) for cause in causes)), "")
    is_others = (
        spoilt
        or run.is_setting_up
        or any(map(is_of_set_up, [error, *real]))
        or not is_own(run, error)
        or (isinstance(real[0], asyncio.CancelledError) and _is_cancelled_by_other(run, real[0], now))
        or (isinstance(real[0], ValueError) and mend_output() and not run.is_alone)
    )
    while error.__traceback__ and _is_ours(error.__traceback__.tb_frame):
        error.__traceback__ = error.__traceback__.tb_next
    stack = "".join(traceback.format_exception(error))
    print_for(run, stack)
    doubt = "in doubt, since a signal from an unknown sender ended a command: " * has_lost_a_command(run)
    trace = trace_of(doubt + describe(real[0]), stack, run.output.decode(errors="ignore"))
    # A harness or a library may raise every error again, from one line.
    signature = _signature_of(next((one for one in _causes(real[0]) if not one.__cause__), real[0]))
    for cause in causes:
        traceback.clear_frames(cause.__traceback__)  # they hold its memory and its subprocesses
    kind = Happened.LOST if is_others else Happened.FAILED
    return Ended(run.id, now, kind, [], Cause.ERROR, trace, signature), spoilt


def is_own(run: Run, error: BaseException) -> bool:
    """Unless the system says otherwise. A harness asks this of each part of a rollout."""
    causes = [cause for leaf in leaves_of(error) for cause in _causes(leaf)]
    is_others = any(_is_of_the_machine(one) or _what_is_spoilt(run, one, lambda: False) for one in causes)
    return not (is_others or has_lost_a_command(run))


Run.is_own = is_own  # type: ignore[method-assign, assignment]


def _causes(error: BaseException | None) -> Iterator[BaseException]:
    """A library often raises an error of its own from the system's."""
    for _ in range(16):
        if error is None:
            return
        yield error
        error = error.__cause__ or (None if error.__suppress_context__ else error.__context__)
        error = error and leaves_of(error)[0]


def _what_is_spoilt(run: Run, error: BaseException, has_grown: Callable[[], bool]) -> str:
    if isinstance(error, OSError) and error.errno in _OF_THE_PROCESS:
        return "it has run out of files"
    if isinstance(error, MemoryError):
        traceback.clear_frames(error.__traceback__)  # so that what is left is not this rollout's
        return "it has run out of memory" if has_grown() else ""
    if isinstance(error, BrokenExecutor) and is_shared(run.pool):
        return "a pool that its rollouts share has broken"
    if isinstance(error, RuntimeError) and str(error.args[:1]).strip("('\"").startswith(_SPOILT_WORDS):
        return "it can start no more threads"
    return ""


def _is_of_the_machine(error: BaseException) -> bool:
    cannot_fork = isinstance(error, BlockingIOError) and "subprocess" in _signature_of(error)
    return cannot_fork or (isinstance(error, OSError) and error.errno in _OF_THE_MACHINE)


def _is_cancelled_by_other(run: Run, error: BaseException, now: float) -> bool:
    if run.is_alone or run.job.is_harness:
        return not run.is_alone
    last = error.__traceback__
    while last and last.tb_next:
        last = last.tb_next
    is_raised = last and dis.opname[last.tb_frame.f_code.co_code[last.tb_lasti]] == "RAISE_VARARGS"
    may_be_shared = now < Task.last_cancel[0] + SHARED_CANCEL_S and Task.last_cancel[1] is not run
    return run.is_cancelled_by_other or (may_be_shared and not (is_raised or run.has_cancelled))


def _signature_of(error: BaseException) -> str:
    """Its type and where it was raised. Its message may differ each time."""
    places = [(frame.f_code.co_filename, line) for frame, line in traceback.walk_tb(error.__traceback__)]
    place = f" at {os.path.basename(places[-1][0])}:{places[-1][1]}" if places else ""
    return (type(error).__name__ + place).encode(errors="replace").decode()


def stack_of(run: Run) -> str:
    """Where a rollout that has timed out is waiting."""
    frames, waits = [], run.task.get_coro() if run.task else None
    while frame := getattr(waits, "cr_frame", None):
        frames.append((frame, frame.f_lineno))
        waits = getattr(waits, "cr_await", None)
    if not run.task and (last := sys._current_frames().get(run.thread or threading.main_thread().ident or 0)):
        frames = list(traceback.walk_stack(last))[::-1]
    stack = traceback.StackSummary.extract(one for one in frames if not _is_ours(one[0]))
    return "".join(["It was at:\n", *stack.format()]) if stack else ""


def _is_ours(frame: FrameType) -> bool:
    return os.path.dirname(frame.f_code.co_filename) == os.path.dirname(__file__)
