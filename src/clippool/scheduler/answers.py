"""A host's answers that wait for a save. Holding one briefly costs less than having its worker ask again."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from clippool.scheduler.jobs.job import TaskJob
from clippool.scheduler.letters import CALL_S, Orders, Post
from clippool.wire.work import News, Order

HOLD_S = CALL_S / 4


@dataclass(slots=True, eq=False)
class Answer:
    home: str
    letter: Orders
    hear: Callable[[News, float], Order | None]  # takes the same worker's news again, with the time
    held: dict[str, Order]  # by ticket: the orders to send if the save is late
    due_at: float


class HeldAnswers:
    def __init__(self, post: Post) -> None:
        self._post = post
        self._by_job: dict[str, list[tuple[Answer, News]]] = {}
        self._queue = deque[Answer]()

    def __bool__(self) -> bool:
        return bool(self._queue)

    def hold(self, answer: Answer, news: News, order: Order) -> None:
        answer.held[news.ticket] = order
        self._by_job.setdefault(news.job, []).append((answer, news))

    def send(self, answer: Answer) -> None:
        """Now, or once none of its orders is held."""
        if answer.held:
            self._queue.append(answer)
        else:
            self._post.send(answer.home, answer.letter)

    def release(self, job: TaskJob, now: float) -> bool:
        """The job may have saved some scores. Returns whether any answer still waits for it."""
        for answer, news in self._by_job.pop(job.id, ()):
            if news.ticket not in answer.held:
                continue
            if job.outbox.holds(news.shard):
                self.hold(answer, news, answer.held[news.ticket])
                continue
            del answer.held[news.ticket]
            if order := answer.hear(news, now):
                answer.letter.orders.append(order)
            if not answer.held:
                self.send(answer)
        return job.id in self._by_job

    def forget(self, job: str) -> None:
        self._by_job.pop(job, None)

    def expire(self, now: float) -> None:
        while self._queue and (not self._queue[0].held or now >= self._queue[0].due_at):
            if (answer := self._queue.popleft()).held:
                answer.letter.orders += answer.held.values()
                answer.held = {}
                self.send(answer)
