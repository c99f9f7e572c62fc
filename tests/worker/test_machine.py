"""What a worker tells a scripted scheduler, in virtual time."""

import random

import pytest
from clippool.worker.machine import LINGER_S, PAUSE_S
from msgspec import Raw

from clippool.wire.work import Assignment, Mailbox, Order, Take, WorkerInfo
from clippool.worker.commands import Stop
from tests.worker.virtual import LOST, Clock, VirtualWorker


def assignment(shard=0, rollouts=5, **more):
    return Assignment("j", shard, 0, "ticket", 0, rollouts, Raw(b"{}"), 1.0, **more)


class Scene:
    """It deals what it is given, gathers the draws, and lets an attempt go only once `is_saved`."""

    def __init__(self, *given, function="rollout", slots=1, seconds=lambda: 2):
        self.clock, self.undealt = Clock(), list(given)
        self.told, self.began, self.draws, self.asked_for_peers = [], [], {}, []
        self.end, self.is_saved, self.is_cut = None, False, False
        self.peers = lambda now: 5

        def draw(given, index):
            self.began.append((given.shard, index))
            return float(index), seconds()

        self.worker = VirtualWorker(self.clock, WorkerInfo("w", "t", "z", slots), function, draw, self._serve)
        self.machine = self.worker.machine

    def until(self, at):
        """Returns the latest news."""
        self.clock.run_until(at)
        return next((tell.news[-1] for tell in reversed(self.told) if tell.news), None)

    def _serve(self, message, reply):
        delay_s, answer = 0.01, None
        if self.is_cut:
            delay_s, answer = 5, LOST
        elif isinstance(message, Take):
            delay_s, answer = 2, self.undealt.pop() if self.undealt else None
        elif isinstance(message, WorkerInfo):
            self.asked_for_peers.append(self.clock.now)
            answer = [Mailbox("127.0.0.1", 1, "c")] * self.peers(self.clock.now)
        else:
            self.told.append(message)
            answer = [order for news in message.news if (order := self._hear(news))]
            dealt, self.undealt = self.undealt[: message.wants], self.undealt[message.wants :]
            answer += [Order("j", each.shard, 0, 1.0, each) for each in dealt]
        self.clock.call_at(self.clock.now + delay_s, lambda: reply(answer))

    def _hear(self, news):
        draws = self.draws.setdefault(news.shard, [])
        for draw in news.draws:
            if draw.rollout == news.first + len(draws):
                draws.append(draw)
        if news.state == "running" or not self.is_saved:
            return Order("j", news.shard, 0, 1.0, have=news.first + len(draws), end=self.end)
        return None

    def rollouts(self, shard=0):
        return [draw.rollout for draw in self.draws.get(shard, [])]


@pytest.mark.parametrize("function", ["rollout", "generator"])
def test_each_draw_is_told_once_as_it_comes(function):
    scene = Scene(assignment(), function=function)
    news = scene.until(2.3)
    assert (news.steps, news.started, scene.draws[0][0].seconds) == (1, 2, 2)
    assert 0.9 < scene.until(3.5).age_s < 1.5
    assert scene.until(11).state == "finished"
    assert [draw.rollout for tell in scene.told for each in tell.news for draw in each.draws] == [
        0,
        1,
        2,
        3,
        4,
    ]


def test_draws_are_kept_until_saved_and_sent_again_to_a_new_scheduler():
    scene = Scene(assignment())
    scene.until(100)
    scene.draws.clear()
    scene.until(102)
    assert scene.rollouts() == [0, 1, 2, 3, 4]
    scene.is_saved = True
    scene.until(104)
    scene.told.clear()
    assert scene.until(110) is None


@pytest.mark.parametrize("function", ["rollout", "generator"])
def test_no_rollout_starts_in_a_tail_that_was_given_up(function):
    chance = random.Random(1)
    for _ in range(200):
        scene = Scene(
            assignment(rollouts=60, first=3), function=function, seconds=lambda: chance.random() / 20
        )
        scene.until(chance.random())
        scene.end = chance.randrange(60)
        news = scene.until(10)
        counted = list(range(3, news.end or 60))
        assert news.state == "finished" and (news.end or 60) >= scene.end
        assert scene.rollouts() == [index for _, index in scene.began if index >= 3] == counted


def test_a_list_is_one_draw_and_keeps_its_tail():
    scene = Scene(assignment(), function="list")
    scene.end = 1
    assert scene.until(5).started is None
    news = scene.until(15)
    assert (news.state, news.end, news.record.n, scene.rollouts()) == ("finished", None, 5, [])


def test_a_generator_replays_the_rollouts_before_its_range_and_does_not_tell_of_them():
    scene = Scene(assignment(first=2, end=4), function="generator")
    assert scene.until(20).record is None
    assert (len(scene.began), scene.rollouts()) == (4, [2, 3])


def test_the_time_limit_is_for_each_rollout():
    lengths = iter([2, 2, 2, 100])
    scene = Scene(assignment(timeout_s=3), seconds=lambda: next(lengths))
    news = scene.until(20)
    assert (news.state, news.cause, news.steps, news.started, news.age_s) == ("failed", "timeout", 3, 4, 3)
    assert Scene(assignment(timeout_s=3), function="list").until(20).state == "finished"


def test_a_paused_worker_times_nothing_out_before_it_has_heard_its_runner():
    scene = Scene(assignment(timeout_s=3), seconds=lambda: 100)
    scene.until(2.9)
    assert Stop(0) not in scene.machine.poll(3.5) and Stop(0) in scene.machine.poll(3.5 + PAUSE_S)


def test_a_long_pause_uses_up_no_time_limit():
    scene = Scene(assignment(timeout_s=5), seconds=lambda: 100)
    scene.until(2.5)
    stopped = [Stop(0) in scene.machine.poll(at) for at in range(60, 66)]
    assert not any(stopped[:3]) and any(stopped[3:])


def test_a_worker_with_notice_says_so_at_once_and_starts_no_more():
    scene = Scene(assignment(), assignment(1))
    scene.until(2.5)
    scene.worker.feed(scene.machine.drain)
    assert scene.until(2.55).end == 2 and scene.told[-1].leaving
    assert scene.until(5).state == "finished" and scene.began == [(0, 0), (0, 1)]
    assert not scene.machine.is_done(5) and scene.machine.is_done(5 + LINGER_S)


def test_a_leaving_worker_waits_out_an_outage_for_its_scores():
    scene = Scene(assignment())
    scene.until(1.5)
    scene.is_cut = True
    scene.worker.feed(scene.machine.drain)
    for at in (10, 1000):
        scene.until(at)
        assert not scene.machine.is_done(at)
    scene.is_cut, scene.is_saved = False, True
    scene.until(1010)
    assert scene.machine.is_done(1010) and scene.rollouts() == [0]


def test_a_draw_is_handed_back_as_preempted_only_once_it_has_stopped():
    scene = Scene(assignment())
    scene.until(2.5)
    obey = scene.worker.runner.obey
    scene.worker.runner.obey = lambda command: scene.clock.call_at(7, lambda: obey(command))
    scene.worker.feed(scene.machine.abandon)
    assert scene.until(6.9).state == "running"
    news = scene.until(7.1)
    assert (news.state, news.cause, news.age_s, scene.rollouts()) == ("released", "preempted", 0.49, [0])


def test_peers_carry_every_draw_but_only_while_the_cluster_is_silent():
    scene = Scene(assignment(rollouts=200, parity=(4, 2)), seconds=lambda: 0.05)
    scene.until(2)
    assert not scene.worker.shares
    scene.is_cut = True
    scene.until(15)
    carried = {draw.rollout for share in scene.worker.shares for draw in share.news.draws}
    assert carried | set(scene.rollouts()) == set(range(200))
    assert scene.worker.shares[0].news.state == "running" and scene.worker.shares[-1].news.state == "finished"


def test_thousands_of_slots_fill_and_report_in_a_few_messages():
    scene = Scene(*(assignment(shard, 1) for shard in range(3000)), slots=3000)
    scene.is_saved = True
    scene.until(3)
    assert all(scene.rollouts(shard) == [0] for shard in range(3000)) and len(scene.told) < 30


def test_an_assignment_that_comes_twice_runs_once():
    scene = Scene(assignment(rollouts=1), assignment(rollouts=1), slots=2)
    scene.until(3)
    assert scene.began == [(0, 0)]


def test_a_score_does_not_wait_for_the_answer_to_another_jobs_news():
    clock, told = Clock(), []

    def serve(tell, reply):
        if isinstance(tell, Take):
            return
        told.append((clock.now, tell))
        given = [Assignment(job, 0, 0, "ticket", 0, 1, Raw(b"{}"), beat_s) for job, beat_s in jobs.items()]
        orders = [Order(each.job, 0, 0, each.beat_s, each) for each in given if len(told) == 1]
        is_busy = any(news.job == "busy" for news in tell.news)
        clock.call_at(clock.now + (1.5 if is_busy else 0.001), lambda: reply(orders))

    jobs, seconds = {"busy": 1.0, "ending": 60.0}, {"busy": 100, "ending": 1.5}
    VirtualWorker(
        clock, WorkerInfo("w", "t", "z", 2), "rollout", lambda given, _: (1.0, seconds[given.job]), serve
    )
    clock.run_until(3)
    ends = [(at, tell) for at, tell in told if any(news.state == "finished" for news in tell.news)]
    (express_at, express), (usual_at, usual) = ends
    assert express_at < 1.51 < 2.4 < usual_at and express.news[0] in usual.news
    assert not express.clock_s and not express.wants
