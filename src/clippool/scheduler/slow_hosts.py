"""The hosts that are slow to answer grants. A request is answered as a whole, so each holds up a worker."""

import math
from dataclasses import dataclass, field

from clippool.scheduler.letters import GRANT_S

SLOW_S = 0.4
HELD_SHARE = 0.1  # of a worker's time, that it waits for a slow host while other jobs could use its slots


@dataclass(slots=True)
class SlowHost:
    took_s: float
    probe: int | None = None  # the latest grant of no slots, for which no worker waits
    probed_at: float = -math.inf
    passed_until: dict[str, float] = field(default_factory=dict)  # by worker

    @property
    def is_too_slow(self) -> bool:
        """Its grants lapse, so it could start nothing."""
        return self.took_s >= GRANT_S


class SlowHosts(dict[str, SlowHost]):
    def note_grant(self, host: str, worker: str, took_s: float, now: float) -> None:
        """It was answered, or has lapsed."""
        if took_s > SLOW_S:
            slow = self.setdefault(host, SlowHost(took_s))
            slow.took_s, slow.passed_until[worker] = took_s, now + min(took_s, GRANT_S) * (1 / HELD_SHARE - 1)

    def note_probe(self, grant: int, now: float) -> None:
        for host, slow in list(self.items()):
            if slow.probe == grant:
                slow.took_s, slow.probe = now - slow.probed_at, None
                if slow.took_s <= SLOW_S:
                    del self[host]
