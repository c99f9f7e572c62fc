"""Which reducers may lead tasks, as this one sees it from their heartbeats."""

from clippool.dispatch.pins import standing
from clippool.dispatch.places import Places
from clippool.reducer.process import Reducer

LEADS_SILENT_S, MAX_LEADS_SILENT_S = 1.0, 5.0  # a silent reducer keeps its tasks so long
LEADS_LAGS = 4


class Leadership:
    def __init__(self, reducer: Reducer) -> None:
        self._peers, self._maps, self._clock = reducer.peers, reducer.maps, reducer.ports.clock
        self.live: list[str] = []  # none while this reducer is cut off
        self.places = Places([], self._clock.now())

    def review(self) -> None:
        heard = list(filter(self._is_alive, self._peers.everyone))
        is_cut_off = not any(
            len({*one.reducers}.intersection(heard)) >= one.quorum for one in self._maps.current.placements
        )
        self.live = [] if is_cut_off else heard
        candidates = [] if is_cut_off else self._reached_by_most(heard)
        self.places = self.places.after(
            candidates, standing(self._peers.heartbeats, candidates), self._clock.now()
        )

    def _is_alive(self, name: str) -> bool:
        """Moving jobs adds work, so a reducer that has some is waited for, and longer if it is busy."""
        peers = self._peers
        if not (name in peers.heartbeats and peers.heartbeats[name].run_id):
            return False
        patience_s = min(LEADS_SILENT_S + LEADS_LAGS * peers.lag_s(name), MAX_LEADS_SILENT_S)
        is_kept = name in self.places.reducers and peers.may_be_stalled(name, patience_s)
        return is_kept or (peers.is_live(name) and not peers.is_missed(name, patience_s))

    def _reached_by_most(self, heard: list[str]) -> list[str]:
        """Those that may schedule. Every reducer must pick the same, whichever of them it hears itself.

        So neither end of a broken link schedules, and a scheduler that others still hear is not replaced.
        One that stays far slower than its peers schedules only if no other can, unless that made it slow.
        """
        peers = self._peers
        kept = [name for name in self.places.reducers if name in peers.links.doubtful]
        beats = {name: peers.heartbeats[name] for name in heard}
        faults = {name: (beat.broken_links, beat.sheds_schedulers) for name, beat in beats.items()}
        least = min(faults.values(), default=None)
        return sorted({*kept, *(name for name in heard if faults[name] == least)})
