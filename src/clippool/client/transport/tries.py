"""Marks each try of a submit that has no unanswered one before it, which a busy node can refuse cheaply."""

from collections import Counter
from http import HTTPStatus

from msgspec.structs import replace

from clippool.wire.stream import Answer, Call

BUCKETS = 2**16  # ids share them, which bounds the memory. A try that shares one only goes unmarked


class OpenTries:
    """A try stays open until it is answered, even after its call has given up. A 503 is no answer."""

    def __init__(self) -> None:
        self._open = Counter[int]()

    def begin(self, call: Call) -> Call:
        """The message to send for a new try."""
        self._open[bucket := hash(call.target) % BUCKETS] += 1
        return replace(call, is_first=self._open[bucket] == 1)

    def end(self, call: Call, answer: Answer) -> None:
        if answer.status < HTTPStatus.INTERNAL_SERVER_ERROR:
            self._open[bucket := hash(call.target) % BUCKETS] -= 1
            if self._open[bucket] <= 0:
                del self._open[bucket]
