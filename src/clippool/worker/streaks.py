"""Tells a spoilt process from rollouts that fail by themselves.

After a device's fault, or once a shared client has broken, every later rollout in that process fails. So the
first few draws that begin after a failure are *probes*. If all of them fail in one way, the process is
replaced, and the failures since the first that have yet to be told earn no declared score.

Agents also fail by themselves, and often. Running those draws again would favour passes. So a kind of error
is not blamed on a process if any process has scored after it, or if a new process has only met it again.
"""

from collections import deque

from clippool.worker.draw import Draw

MIN_PROBES, MAX_PROBES = 3, 32  # and as many as its slots, since a mistake would cost about that many draws
PROBES_OF_HARMLESS = 64  # for a kind of error that a process has been seen to outlive
MAX_KINDS = 1000


class Streak:
    """The failures of one process since its last score.

    `harmless` has the signatures that the worker's processes have outlived. `inherited` is the one for which
    the last process was replaced.
    """

    def __init__(self, slots: int, harmless: set[str], inherited: str) -> None:
        self._least, self._harmless = min(max(slots, MIN_PROBES), MAX_PROBES), harmless
        self.inherited = inherited
        self.wanted = 0  # further probes
        self._began_at: float | None = None  # with its first failure
        self._signatures: set[str] = set()
        self._probes: list[Draw] = []
        self.suspects: deque[Draw] = deque()  # the failures after the first, which may have done the harm

    def may_blame(self, signature: str) -> bool:
        return signature not in self._harmless and signature != self.inherited

    def awaiting_probes(self) -> list[Draw]:
        """The failures that a probe which is still running may show not to be their own."""
        if all(probe.end for probe in self._probes):
            return []
        return [one for one in self.suspects if one.end and self.may_blame(one.end.signature)]

    def note_start(self, draw: Draw) -> None:
        self._probes.append(draw)
        self.wanted -= 1

    def note_score(self, draw: Draw) -> None:
        self.inherited = ""
        if self._began_at is not None and (draw.started_at or 0) >= self._began_at:
            if len(self._harmless) < MAX_KINDS:
                self._harmless |= self._signatures
            self._began_at, self._signatures, self._probes, self.wanted = None, set(), [], 0
            self.suspects.clear()

    def note_other_end(self, draw: Draw) -> None:
        """It shows nothing, as when it was stopped."""
        if draw in self._probes:
            self._probes.remove(draw)
            self.wanted += 1

    def note_failure(self, draw: Draw, signature: str, at: float) -> bool:
        """Whether the process now seems spoilt."""
        self._signatures.add(signature)
        while self.suspects and self.suspects[0].seconds is not None:
            self.suspects.popleft()
        if self._began_at is not None:
            self.suspects.append(draw)
            if self.wanted or not all(probe.end for probe in self._probes):
                return False
            if all(probe.end and probe.end.signature == signature for probe in self._probes):
                return True
        self._began_at, self._probes = at, []
        self.wanted = PROBES_OF_HARMLESS if signature in self._harmless else self._least
        return False
