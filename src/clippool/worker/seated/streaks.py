"""Tells a spoilt process from rollouts that fail by themselves.

After a device's fault, or once a shared client has broken, every later rollout in that process fails. So the
first few draws that begin after a failure are *probes*. If all of them fail in one way, the process is
replaced, and the failures since the first are its own, and earn no declared score.

Agents also fail by themselves, and often. Running those draws again would favour passes. So a kind of error
is never blamed on a process once a process has scored after it, or has met it before its first score.
"""

from clippool.worker.seated.draw import Draw

PROBES = 3
PROBES_OF_HARMLESS = 50  # for a kind of error that a process has been seen to outlive
MAX_KINDS = 1000


class Kinds:
    """What a worker has learnt of errors, by signature."""

    def __init__(self) -> None:
        self.harmless: set[str] = set()
        self.of_any_process: set[str] = set()

    def is_new(self, signature: str) -> bool:
        return signature not in self.harmless and signature not in self.of_any_process


class Streak:
    """The failures of one process since its last score."""

    def __init__(self, kinds: Kinds) -> None:
        self.failed: list[Draw] = []
        self.probes: list[Draw] = []
        self._kinds = kinds
        self._has_scored = False
        self.wanted = 0  # further probes
        self.blamed = 1  # so many of `failed` are settled. The first may have done the harm itself

    def note_start(self, draw: Draw) -> None:
        self.probes.append(draw)
        self.wanted -= 1

    def note_score(self, draw: Draw) -> None:
        self._has_scored = True
        if self.failed and (first := self.failed[0].end) and (draw.started_at or 0) >= first.at:
            if len(self._kinds.harmless) < MAX_KINDS:
                self._kinds.harmless.update(one.end.signature for one in self.failed if one.end)
            self.failed, self.probes, self.wanted, self.blamed = [], [], 0, 1

    def note_other_end(self, draw: Draw) -> None:
        """It shows nothing, as when it was stopped."""
        if draw in self.probes:
            self.probes.remove(draw)
            self.wanted += 1

    def note_failure(self, draw: Draw, signature: str) -> bool:
        """Whether the process now seems spoilt."""
        kinds = self._kinds
        if not self._has_scored and len(kinds.of_any_process) < MAX_KINDS:
            kinds.of_any_process.add(signature)
        if not self.failed:
            self.wanted = PROBES_OF_HARMLESS if signature in kinds.harmless else PROBES
        if len(self.failed) < 2**16:
            self.failed.append(draw)
        if self.wanted or not all(probe.end for probe in self.probes):
            return False
        if all(probe.end and probe.end.signature == signature for probe in self.probes):
            return True
        self.failed, self.probes, self.wanted, self.blamed = [draw], [], PROBES, 1
        return False
