"""What a worker's latest requests for work were dealt. A client repeats a slow request on another node."""

from collections.abc import Callable

from clippool.wire.work import Assignment, WorkerInfo

MAX_KEPT = 16


class Repeats:
    """The worker reads only one of the answers, so they must be the same."""

    def __init__(self) -> None:
        self._given: dict[tuple[str | None, int], list[Assignment]] = {}
        self._forgotten: tuple[str | None, int] = None, 0

    def answer_to(self, info: WorkerInfo, number: int) -> list[Assignment] | None:
        """None if the request is new, or has no number. One that is too old to tell gets nothing."""
        if (given := self._given.get((info.run_id, number))) is not None:
            return given
        run_id, forgotten = self._forgotten
        return [] if run_id == info.run_id and 0 < number <= forgotten else None

    def forget_deleted(self, is_deleted: Callable[[str], bool]) -> None:
        for request, given in self._given.items():
            self._given[request] = [one for one in given if not is_deleted(one.job)]

    def note(self, info: WorkerInfo, number: int, given: list[Assignment]) -> None:
        if number:
            self._given[info.run_id, number] = given
            if len(self._given) > MAX_KEPT:
                del self._given[oldest := next(iter(self._given))]
                if oldest[0] != self._forgotten[0] or oldest[1] > self._forgotten[1]:
                    self._forgotten = oldest
