"""What a failed draw keeps: its error on one line, its traceback, and the end of its output."""

from clippool.model.traces import OUTPUT_HEADING
from clippool.wire.fleet import MAX_TRACE_BYTES

OUTPUT_BYTES = 2048
_ERROR_BYTES = 2048
_CUT = "\n[...]\n"


def trace_of(error: str, traceback: str = "", output: str = "") -> str:
    """A long traceback loses its middle.

    >>> print(trace_of("ValueError: no\\nanswer", output="step 1\\n"))
    ValueError: no answer
    End of its output:
    step 1
    """
    first = _bytes(" ".join(error.splitlines()))[:_ERROR_BYTES]
    last = _bytes(output.rstrip())[-OUTPUT_BYTES:]
    last = last and OUTPUT_HEADING.encode() + b"\n" + last
    middle, room = _bytes(traceback.rstrip()), MAX_TRACE_BYTES - len(first) - len(last) - len(_CUT) - 2
    if len(middle) > room:
        middle = middle[: room // 4] + _CUT.encode() + middle[-(room - room // 4) :]
    return b"\n".join(filter(None, [first, middle, last])).decode(errors="ignore")


def overran(limit_s: float) -> str:
    return f"the rollout gave no score within its rollout_timeout_s of {limit_s:g}"


def _bytes(text: str) -> bytes:
    return text.encode(errors="replace")
