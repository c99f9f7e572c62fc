"""A redo or a ban voids slow outcomes with the quick ones, and the job then finishes."""

from random import Random

import pytest

from clippool.model.censoring import has_age
from clippool.model.draws import Runner, Stage
from clippool.model.fleet import Verdict
from clippool.model.note import Note
from clippool.protocol.job.drawn_notes import with_draws
from clippool.protocol.job.spent import count_unmetered
from clippool.protocol.reports.drawn import drawn_of
from clippool.protocol.reports.drawn_cells import lost_lists
from clippool.protocol.reports.draws.voiding import after_redos, void_rows
from clippool.protocol.reports.values import RedoDecision
from tests.protocol.drawn import table
from tests.scheduler.agents import FORMS, Agents
from tests.scheduler.test_ages import run_to

pytestmark = pytest.mark.slow

MOVES = pytest.mark.parametrize("moves", [False, True])
WHEN = pytest.mark.parametrize("at", [14, 40], ids=["stand-ins run", "stand-ins have ended"])


class Redoing(Agents):
    """It has one job, to which it applies redos as the replicas do."""

    def __init__(self, slots, draw, shards, per_shard=1, form="rollout", seed=0, **spec):
        super().__init__(slots, form, draw, seed, turn_s=0.1)
        self.job, self.redos = self.submit(shards, per_shard, **{"redundancy": "none"} | spec), []

    def redo(self, shards=(), workers=(), moves=False, keeps_out=True):
        job, names, shards = self.job, [f"w{number}" for number in workers], sorted(shards)
        kept = sum(at // job.spec.rollouts_per_shard not in shards for at in job.counted())
        self.redos.append(RedoDecision("redo", [(at, at) for at in shards], without=names, kept=kept))
        draws = job.draws()
        are_void = void_rows(draws.array, draws.runners, self.redos, job.spec.rollouts_per_shard)
        job.void = set(draws.array[are_void][["rollout", "draw"]].tolist())
        job.generation, job.over_at, job.without = len(self.redos), None, job.without.union(names * keeps_out)
        self.new_leader() if moves else self.load(job)

    def ban(self, worker):
        verdict = Verdict(worker=f"w{worker}", kind="banned", reason="")
        self.verdicts[verdict.worker, verdict.team] = verdict
        self.call("set_verdicts", self.verdicts.values())
        self.redo(workers=[worker], keeps_out=False)

    def preempt(self, worker):
        self.workers[worker].feed(self.workers[worker].machine.abandon)

    def lost(self):
        """By rollout, as a result lists them."""
        draws = after_redos(self.job.draws(), self.redos, per_shard := self.job.spec.rollouts_per_shard)
        return lost_lists(draws, drawn_of(draws.array).lost, per_shard)

    def aged(self):
        return {rollout for rollout, lost in self.lost().items() if any(map(has_age, lost))}

    def dealt_to(self, workers):
        return {at for (at, draw), (_, worker) in self.begun(self.job).items() if worker.number in workers}


def after_a_wave(moves, until=40):
    """Every second first draw is slow, and was preempted. Shard 0 keeps the job open."""
    fleet = Redoing(
        [10] * 4, lambda _, at, *__: (1.0, 100 if not at else 1 if at % 2 else 8), 40, close="hold"
    )
    fleet.after(4, fleet.kill, *range(4))
    if moves:
        fleet.after(until - 3, fleet.new_leader)
    return run_to(fleet, until)


def slow_ones_of_others(fleet):
    return {shard for shard in fleet.dealt_to([1, 2, 3]) if not shard % 2}


@MOVES
@pytest.mark.parametrize("how", ["redo", "ban"])
def test_a_worker_that_is_put_out_takes_its_censored_draws_with_it(how, moves):
    fleet = after_a_wave(moves)
    fleet.redo(workers=[0]) if how == "redo" else fleet.ban(0)
    fleet.finish(most_s=160)
    assert fleet.aged() == (others := slow_ones_of_others(fleet)) and len(others) < 20


@MOVES
@WHEN
def test_a_ban_that_is_lifted_before_a_leader_hears_of_it_takes_the_ages_too(at, moves):
    fleet = after_a_wave(False, at)
    fleet.redo(workers=[0], moves=moves, keeps_out=False)
    fleet.finish(most_s=160)
    assert fleet.aged() == slow_ones_of_others(fleet)


def test_a_cleared_workers_later_draws_keep_their_ages_after_a_move():
    fleet = Redoing([4], lambda *_: (1.0, 10), 4)
    fleet.redo(workers=[0], keeps_out=False)
    run_to(fleet, 3).preempt(0)
    run_to(fleet, 5).new_leader()
    fleet.join(3)
    run_to(fleet, 20).new_leader()
    fleet.finish()
    assert len(fleet.aged()) == 4


@MOVES
@WHEN
def test_a_redo_of_all_shards_starts_afresh_with_new_numbers(at, moves):
    fleet = after_a_wave(moves, at)
    fleet.redo(range(40))
    fleet.finish(most_s=300)
    assert not fleet.lost()


@MOVES
def test_a_redo_of_just_the_shards_with_censored_draws_leaves_those_unknown(moves):
    fleet = after_a_wave(moves)
    fleet.redo(named := fleet.aged() - {0})
    fleet.finish(most_s=300)
    assert len(named) == 19 and all([one.age_s for one in fleet.lost()[at]] == [0] for at in named)


@MOVES
def test_redos_of_one_shard_each_leave_its_censored_and_running_draws_unknown(moves):
    fleet = after_a_wave(moves=False)
    for shard in (named := sorted(fleet.aged())):
        fleet.redo([shard], moves=moves)
        fleet.run(0.3)
    fleet.finish(most_s=300)
    assert all(fleet.lost()[at][0].age_s == 0 for at in named) and len(named) == 20
    assert [one.cause for one in fleet.lost()[0]] == ["preempted", "retried"]


def with_its_stand_ins_redone():
    fleet = after_a_wave(moves=False)
    fleet.join(40)
    for worker in range(4, 8):
        fleet.redo(workers=[worker])
    assert len(run_to(fleet, 70).aged()) == 20
    return fleet


def test_a_new_leader_brings_back_no_loss_that_a_redo_of_all_shards_dropped():
    (fleet := with_its_stand_ins_redone()).redo(range(40), moves=True)
    fleet.finish(most_s=300)
    assert not fleet.aged()


def test_a_worker_takes_its_censored_draws_with_it_after_their_stand_ins_were_redone():
    fleet = with_its_stand_ins_redone()
    for worker in range(4):
        fleet.redo(workers=[worker])
    fleet.finish(most_s=300)
    assert not fleet.aged()


@MOVES
@pytest.mark.parametrize("form", ["rollout", "list"])
@pytest.mark.parametrize("workers", ["0", "1", "01", "10", "20", "21", "12", "02"])
def test_redos_take_away_the_ages_of_just_their_workers_draws(workers, form, moves):
    """Workers 0 and 1 lose draws of one rollout at ages of 2 and 7 s, and worker 2 stands in."""
    fleet = Redoing([1], lambda *_: (1.0, 10), 1, form=form, close="hold")
    for number, at in enumerate([2, 9]):
        run_to(fleet, at).preempt(number)
        fleet.join(1)
    run_to(fleet, 15).join(3)
    for worker in workers:
        fleet.finish()
        fleet.redo(workers=[int(worker)], moves=moves)
    fleet.finish()
    lost = fleet.lost()[0]
    assert {one.lost_by[0][1] for one in lost if has_age(one)} == {"0", "1"} - set(workers)
    assert [one.lost_by[0] for one in lost] == ["w0", "w1"]


@MOVES
@pytest.mark.parametrize("is_redone", [False, True])
def test_a_lone_death_keeps_its_age_unless_its_worker_is_redone(is_redone, moves):
    fleet = Redoing([1], lambda *_: (1.0, 10), 1, form="list", close="hold")
    run_to(fleet, 5).kill(0, is_replaced=False)
    run_to(fleet, 12).join(1)
    if run_to(fleet, 40) and moves:
        fleet.new_leader()
    if is_redone:
        fleet.redo(workers=[0])
    fleet.finish()
    assert len(fleet.aged()) == (not is_redone)


@pytest.mark.parametrize("seed", range(12))
def test_a_worker_that_is_put_out_takes_its_ages_and_leaves_every_other_loss(seed):
    random, out = Random(seed), set()
    form, spec = random.choice(FORMS), {"redundancy": random.choice(["none", "hedge"]), "max_attempts": 20}
    size = random.choice([1, 3, 6])
    fleet = Redoing(
        [3] * 4, lambda *_: (random.random(), random.uniform(2, 12)), 12, size, form, seed, **spec
    )
    for _ in range(12):
        fleet.run(random.uniform(0.1, 4))
        if fleet.job.is_closed:
            break
        kind, worker = random.choice("pppkkrbm"), random.randrange(len(fleet.workers))
        if kind == "m":
            fleet.new_leader()
            continue
        if kind in "rb":
            out.add(f"w{worker}")
            fleet.ban(worker) if kind == "b" else fleet.redo(workers=[worker])
        else:
            fleet.preempt(worker) if kind == "p" else fleet.workers[worker].die()
        fleet.join(3)
    fleet.finish()
    lost, counted = fleet.lost(), fleet.job.counted()
    assert not any(one.lost_by[0] in out for own in lost.values() for one in own if has_age(one))
    for (rollout, draw), (_, worker) in fleet.begun(fleet.job).items():
        if f"w{worker.number}" not in out and draw < counted[rollout].draw:
            assert fleet.job.rows[rollout, draw].stage == Stage.LOST
            assert f"w{worker.number}" in [one.lost_by[0] for one in lost[rollout]]


@pytest.mark.parametrize("way", ["ban", "worker", "shards"])
def test_only_the_draws_that_a_redo_cuts_off_are_unmetered(way):
    """Each worker has ended two draws and runs two more."""
    fleet = run_to(Redoing([2, 2], lambda *_: (1.0, 100), 8, close="hold"), 150)
    if way == "ban":
        fleet.ban(0)
    else:
        fleet.redo(**{"workers": [0]} if way == "worker" else {"shards": fleet.dealt_to([0])})
    run_to(fleet, 1000)
    once = after_redos(fleet.job.draws(), fleet.redos, 1)
    assert count_unmetered(once) == count_unmetered(after_redos(once, fleet.redos, 1)) == 2


def test_the_draws_that_a_redone_worker_was_running_count_as_run():
    rows = [(Stage.SCORED, 5, 1), (Stage.GRANTED, 5, None), (Stage.GRANTED, 0, None)]
    draws = table(
        [(at, stage, Runner("w"), age_s, score, {}) for at, (stage, age_s, score) in enumerate(rows)]
    ).draws
    draws = after_redos(draws, [RedoDecision("redo", [], without=["w"])], 1)
    assert with_draws(Note(), draws, [], []).rollouts_run == {0: 2}
