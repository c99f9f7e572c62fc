"""Random faults of workers, reducers and letters, crossed with bans, limits and a `from_job`."""

import math
from random import Random

import pytest
from msgspec.structs import replace

from clippool.model.fleet import Verdict
from clippool.model.provenance import EVERY_ROLLOUT, unpack_scores
from clippool.scheduler import host, quiet
from clippool.scheduler.jobs import saving
from clippool.scheduler.jobs.timing import Timer
from clippool.scheduler.letters import Pokes, Told
from clippool.scheduler.messages import FIRST_TRIAL
from clippool.wire.work import MAX_BEAT_S
from tests.scheduler.agents import AgentFleet
from tests.scheduler.spread import SpreadFleet
from tests.scheduler.test_paying_once import resume, saved_of

# Starts are timed from the deal. An assignment takes time to arrive, and longer if a letter is lost.
TIE_S, LOSSY_TIE_S = 0.3, 3.0


def run_fleet(seed):
    """A draw is (time, attempt, worker, score). `unheard` has the scores of those that began cut off."""
    random, draws, jobs, unheard = Random(seed), {}, [], set()

    def draw(worker, given, rollout):
        score, attempt = random.random(), (given.job, given.ticket)
        if worker in fleet.cut_off:
            unheard.add(score)
        if given.attempt < FIRST_TRIAL:
            draws.setdefault((given.shard, rollout), []).append((fleet.now, attempt, str(worker), score))
        return None if random.random() < 0.02 else score, 0.2 + 8 * score**3

    def signal(number, how):
        if number not in fleet.dead:
            fleet.workers[number].feed(getattr(fleet.workers[number].machine, how))

    def ban():
        fleet.verdicts["4"] = Verdict(worker="4", kind="banned", reason="")
        fleet.scheduler.set_verdicts(fleet.verdicts.values(), fleet.now)
        jobs[-1].redo_workers(["4"])
        fleet.announce(jobs[-1])

    fleet = SpreadFleet([], draw, seed, loss=random.choice([0, 0, 0.01]))
    fleet.function, fleet.limits["x"] = random.choice(["rollout", "rollout", "generator"]), 6
    for _ in range(6):
        fleet.join(random.choice([1, 2, 5]))
    spec = random.choice([{}, {}, {"max_running": 4}, {"limits": ("x",)}])
    spec |= {"redundancy": random.choice(["none", "hedge", "replicate:2"]), "max_attempts": 9}
    size = {"shards": random.randint(2, 16), "rollouts_per_shard": random.choice([1, 3, 8])}
    jobs.append(fleet.submit(**size, **spec))
    for first, then in [
        (lambda: fleet.kill(0), lambda: fleet.kill_reducers(*random.sample("012345", 2))),
        (lambda: signal(1, random.choice(["drain", "abandon"])), lambda: fleet.kill(1)),
        (lambda: fleet.cut_off.add(2), lambda: fleet.cut_off.remove(2)),
        (lambda: fleet.cut_off.add(3), lambda: fleet.kill(3)),
        (ban, fleet.move_scheduler),
    ]:
        fleet.at(at := random.uniform(0, 30), first)
        fleet.at(at + random.choice([0.001, 0.05, 3, 5.2, 8]), then)
    fleet.at(random.uniform(0, 60), lambda: jobs.append(resume(fleet, jobs[0], **spec)))
    fleet.run(until=800)
    return fleet, jobs[-1], draws, unheard


@pytest.mark.slow
@pytest.mark.parametrize("seed", range(30))
def test_a_job_closes_with_its_first_draws_or_lists_their_loss(seed, monkeypatch):
    if seed % 2:
        monkeypatch.setattr(quiet, "MIN_ATTEMPTS", 0)
        monkeypatch.setattr(quiet, "MIN_LAZY_RATE", 0)
    fleet, job, draws, unheard = run_fleet(seed)
    dropped, tie_s = set(), LOSSY_TIE_S if fleet.loss else TIE_S
    assert job.closed_at
    assert not fleet.verdicts.keys() & {one.worker for one in saved_of(job).values()}
    for (shard, rollout), own in sorted(draws.items()):
        source, firsts = job.reports[shard].source, [each for each in own if each[0] < own[0][0] + tie_s]
        _, attempts, workers, scores = zip(*firsts, strict=True)
        if {rollout, EVERY_ROLLOUT} & {loss.rollout for loss in source.lost}:
            dropped.update(attempt for _, attempt, _, _ in own)  # nobody may hear of their later draws
        elif "4" not in workers and dropped.isdisjoint(attempts) and unheard.isdisjoint(scores):
            assert unpack_scores(source.scores)[rollout] in scores


def test_a_first_draw_counts_while_its_copy_is_quiet(monkeypatch):
    monkeypatch.setattr(quiet, "MIN_ATTEMPTS", 0)
    monkeypatch.setattr(quiet, "MIN_LAZY_RATE", 0)
    fleet = SpreadFleet([], lambda _, given, at: (1.0, 500 if given.attempt else [20, 0.1][at]))
    fleet.function = "generator"
    fleet.join(1), fleet.join(1)
    job = fleet.submit(shards=1, rollouts_per_shard=2, redundancy="replicate:2")
    assert fleet.run() and job.closed_at < 25


def run_on_uncleared(monkeypatch):
    """As workers of 0.10 and 0.11 do, whose hosts cannot tell that they ignore a `reach`."""
    for module in "attempt", "cursor":
        monkeypatch.setattr(f"clippool.worker.{module}.reach_of", lambda given: given.rollouts)


@pytest.mark.parametrize("read_s", [0, 9], ids=["news after the checkpoint", "news before it"])
def test_a_copy_that_no_checkpoint_lists_hides_no_earlier_crash(monkeypatch, read_s):
    """The copy is taken never to have arrived. Its news comes only once the scheduler has moved."""

    class Deaf(SpreadFleet):
        def delay_s(self, sender, to, letter):
            is_copys = isinstance(letter, Told) and any(each.attempt == 1 for each in letter.news)
            return [] if is_copys and self.now < 20 else super().delay_s(sender, to, letter)

    def draw(_worker, given, rollout):
        return [[(1.0, 0.5), (None, 1)], [(0.5, 3)] * 2, [(1.0, 60)] * 2][min(given.attempt, 2)][rollout]

    def read_late(job, saved, _clock, read=saving.read):
        yield read_s
        list(read(job, saved._replace(age_s=saved.age_s + read_s), lambda: fleet.now))
        fleet.scheduler.stepped(job, fleet.now)
        yield math.inf

    def move():
        if read_s:
            monkeypatch.setattr(saving, "read", lambda *given: fleet.spawn(read_late(*given)) or ())
        fleet.move_scheduler()

    run_on_uncleared(monkeypatch)
    fleet = Deaf([], draw)
    job = fleet.submit(shards=1, rollouts_per_shard=2, redundancy="replicate:2", max_attempts=9)
    fleet.at(3, lambda: (fleet.join(1), fleet.join(1)))
    fleet.at(18, move)
    source = fleet.run() and job.reports[0].source
    assert list(unpack_scores(source.scores)) == [1, 0.5]
    assert [(each.rollout, each.cause) for each in source.lost] == [(1, "crashed")]


def losses_if_questions_are_lost(monkeypatch, host_dies_at):
    """Of a job whose one draw is quiet, and is run again when its worker does not tell the new host of it."""

    class Deaf(SpreadFleet):
        def delay_s(self, sender, to, letter):
            return [] if isinstance(letter, Pokes) else super().delay_s(sender, to, letter)

    monkeypatch.setattr(quiet, "MIN_ATTEMPTS", 0)
    monkeypatch.setattr(Timer, "_beat_s", lambda *_: MAX_BEAT_S)  # as while other jobs wait
    fleet = Deaf([2], lambda _worker, given, _rollout: (0.0, 1) if given.attempt else (1.0, 50))
    job = fleet.submit(shards=1, rollouts_per_shard=1)
    fleet.at(host_dies_at, lambda: fleet.kill_reducers(fleet.scheduler.host_of(job.id)))
    source = fleet.run() and job.reports[0].source
    if list(unpack_scores(source.scores)) != [0]:
        pytest.fail("the rerun does not count")
    return [each.cause for each in source.lost]


@pytest.mark.parametrize("dies_at", [1.5, 3])
def test_a_quiet_draw_is_listed_though_its_worker_never_gets_the_new_hosts_question(monkeypatch, dies_at):
    assert losses_if_questions_are_lost(monkeypatch, dies_at) == ["unaccounted"]


def test_an_attempt_that_is_stopped_between_two_draws_lists_the_one_that_it_then_began(monkeypatch):
    def hear(job, worker, news, now, hear=host.hear):
        if news.attempt == 0 and news.draws and not stopped:
            hear(job, worker, replace(news, started=news.steps), now)
            stopped.extend(job.shards.live)
            job.shards.stop(stopped[0], "slow_worker", now)
            job.settle(now)
        return hear(job, worker, news, now)

    stopped = []
    monkeypatch.setattr(host, "hear", hear)
    run_on_uncleared(monkeypatch)
    fleet = SpreadFleet([1], lambda _worker, given, _rollout: (float(given.attempt == 0), 5))
    job = fleet.submit(shards=1, rollouts_per_shard=2)
    source = fleet.run() and job.reports[0].source
    assert list(unpack_scores(source.scores)) == [1, 0]
    assert [(each.rollout, each.cause) for each in source.lost] == [(1, "slow_worker")]


@pytest.mark.parametrize("is_heard", [False, True], ids=["its worker has gone", "it is told of again"])
def test_a_new_host_lists_an_ended_attempts_loss_once_while_it_awaits_its_unsaved_score(is_heard):
    """Attempt 1 has a copy of rollout 0, and is preempted in the first draw of rollout 1."""
    fleet = AgentFleet(
        [1, 1], "generator", lambda _, given, at: (1.0, [[8, 0.5], [1, 60], [60, 60]][given.attempt][at])
    )
    job = fleet.submit(shards=1, rollouts_per_shard=2, redundancy="replicate:2")
    second = fleet.run(until=3).given[1][2]
    fleet.workers[second].feed(fleet.workers[second].machine.abandon)
    fleet.run(until=5)
    if not is_heard:
        fleet.kill(second, is_replaced=False)
    fleet.move_scheduler()
    assert fleet.run() and [(one.rollout, one.cause) for one in job.reports[0].source.lost] == [
        (1, "preempted")
    ]
