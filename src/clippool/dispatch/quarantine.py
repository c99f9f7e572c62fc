"""Finds the jobs that make a task's leader fail, and sets them aside so that its other jobs go on.

After an error the leader starts anew, and its jobs are *on trial* until it has had them for `CALM_S`. If it
fails meanwhile, they are set aside in two halves. Each time that the leader has been calm, one such group
goes on trial. A job that fails alone, or while it is taken up, waits twice as long each time.
"""

from collections.abc import Callable
from dataclasses import dataclass, field

CALM_S = 5.0  # workers repeat what was not saved, so an error that recurs does so at once
MAX_WAIT_S = 600.0


@dataclass(eq=False)
class _Group:
    ids: list[str] = field(default_factory=list)
    due_at: float = 0
    wait_s: float = 0  # unless it is one job that has failed, it only waits for its turn


class Quarantine:
    """One task's. It outlives the leaders that fail."""

    def __init__(self) -> None:
        self._aside: dict[str, _Group] = {}  # by job id
        self._groups: list[_Group] = []
        self._trial, self._calm_since, self._began_at = _Group(), 0.0, 0.0

    def __contains__(self, job_id: object) -> bool:
        return job_id in self._aside

    def waiting_for(self, job_id: str) -> str | None:
        if job_id not in self._aside:
            return None
        where = "this job" if self._aside[job_id].wait_s else "some job of its task"
        return f"another try, since it was set aside after an internal error in scheduling {where}"

    def on_closed(self, job_id: str) -> None:
        self._aside.pop(job_id, None)

    def on_failed(self, ids: list[str], culprit: str | None, now: float) -> None:
        """The leader knew of these jobs. `culprit` is the one that it was taking up."""
        trial, tried = self._trial, set(self._trial.ids)
        others = [one for one in ids if one not in self._aside and one != culprit]
        suspects = [one for one in others if one in tried]
        if culprit is None and len(suspects) == 1:
            culprit = suspects.pop()
        if culprit is not None:
            wait_s = min(max(2 * trial.wait_s * (culprit in tried), CALM_S), MAX_WAIT_S)
            self._set_aside(_Group([culprit], now + wait_s, wait_s))
        for half in suspects[: len(suspects) // 2], suspects[len(suspects) // 2 :]:
            self._set_aside(_Group(half, now))
        self._trial = _Group([] if tried.intersection(ids) else others)
        self._calm_since = self._began_at = now

    def _set_aside(self, group: _Group) -> None:
        self._aside |= dict.fromkeys(group.ids, group)
        self._groups.append(group)

    def review(self, is_loading: Callable[[str], bool], now: float) -> list[str]:
        """Call it regularly while there is a leader. It returns the jobs that go on trial now."""
        if now < self._began_at + MAX_WAIT_S and any(map(is_loading, self._trial.ids)):
            self._calm_since = now
        if now < self._calm_since + CALM_S:
            return []
        self._trial = _Group()
        while self._groups and (group := min(self._groups, key=lambda one: one.due_at)).due_at <= now:
            self._groups.remove(group)
            group.ids = [one for one in group.ids if self._aside.get(one) is group]
            if group.ids:
                for one in group.ids:
                    del self._aside[one]
                self._trial, self._calm_since, self._began_at = group, now, now
                break
        return self._trial.ids
