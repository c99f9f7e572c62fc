"""Asking what to run next, holding a job, and carrying one on, on real nodes and workers."""

import asyncio
import json
from contextlib import closing

import pytest

import clippool
from clippool.analysis.audit import verify
from clippool.model.result import Failure
from clippool.node.local import LocalCluster
from clippool.stopping import order_of
from tests.commands import run
from tests.record.test_cluster import team_of
from tests.stopping.test_stop_on_cluster import NEW, send, submit
from tests.worker.crew import TIMEOUT_S, Crew, wait_for

pytestmark = pytest.mark.integration


@pytest.fixture
def crew(cluster, tmp_path):
    with closing(Crew(cluster, tmp_path)) as crew:
        yield crew


@pytest.fixture
def own_team(cluster):
    """A client whose jobs have a record of their own, so that other tests' workers are not avoided."""
    with team_of(cluster)[1] as client:
        yield client


def run_wanted(client, job, **options):
    ran = []
    with client.reporter(worker="w") as reporter:
        for shards in job.wanted(**options):
            ran += shards
            reporter.report_many(job.id, shards, NEW[shards], None, 20, generation=shards.generation)
    return ran


def test_wanted_follows_the_order_to_the_stop_and_an_heir_runs_the_rest(client, name):
    job, order = submit(client, name, stop={"half_width": 0.03})
    assert run_wanted(client, job) == list(order[:506])
    assert job.result(60).stop.shards == 506
    assert list(job.wanted()) == []
    heir = client.submit(f"{name}-on", from_job=name)
    assert run_wanted(client, heir, count=700) == list(order[506:])
    assert heir.result(60).estimate == pytest.approx(NEW.mean())


def test_wanted_on_asyncio_goes_past_failed_shards_and_ends(cluster, name):
    async def main():
        async with clippool.AsyncClient(cluster.urls, cluster.token) as client:
            spec = {"value_range": (0, 1), "weighting": "shards", "stop": {"half_width": 0.2}}
            job, ran = await client.submit(name, shards=300, deadline_s=600, **spec), []
            async with client.reporter() as reporter:
                async for shards in job.wanted():
                    ran += shards
                    for shard in shards:
                        if shard % 5:
                            reporter.report(name, shard, NEW[shard], None, 20)
                        else:
                            reporter.fail(name, shard, "no image")
                await reporter.flush()
                again = []
                async for shards in job.wanted():
                    again += shards
                    for shard in shards:
                        reporter.fail(name, shard, "no image")
            return ran, again

    ran, again = asyncio.run(asyncio.wait_for(main(), TIMEOUT_S))
    assert (sorted(ran), sorted(again)) == ([*range(300)], [*range(0, 300, 5)])


def test_wanted_over_http_lists_a_redone_shard_again(own_team, name):
    job, order = submit(client := own_team, name)

    def ask(query):
        return json.loads(client.call("GET", f"/v1/jobs/{name}/wanted?{query}").body)

    rest = {"done": False, "failed_by": 0, "awaited": 3, "avoid": []}
    assert ask("count=3") == {"shards": list(order[:3]), "next": 3, "generation": 0} | rest
    send(client, job, order[:2])
    job.redo([int(order[1])])
    again = ask("start=3&generation=0&count=2")
    assert again == {"shards": [order[1], order[3]], "next": 4, "generation": 1} | rest
    assert ask("start=4&generation=1&count=1")["shards"] == [order[4]]
    assert "count must be" in ask("count=0")["detail"]
    assert "start must be" in ask("start=2000000")["detail"]


@pytest.mark.parametrize("goal", [None, {"half_width": 0.001}])
def test_wanted_over_http_keeps_to_count_after_redos(client, name, goal):
    job, order = submit(client, name, shards=25, close="hold", stop=goal)
    send(client, job, range(25))
    job.redo(range(25))
    last, answers = {"next": 25, "generation": 0}, []
    for turn in range(5):
        query = f"start={last['next']}&generation={last['generation']}&count=10"
        last = json.loads(client.call("GET", f"/v1/jobs/{name}/wanted?{query}").body)
        answers.append((last["shards"], last["generation"]))
        if not turn:  # one that the caller has had, and one that it has not
            job.redo(order[[0, 24]].tolist())
    expected = [(order[:10], 1), (order[10:20], 1), (order[20:24], 1), (order[[0, 24]], 2), ([], 2)]
    assert answers == [(list(shards), generation) for shards, generation in expected] and not last["done"]


def test_a_new_loop_lasts_until_each_retry_has_reported_or_failed_as_before(client, name):
    job, _ = submit(client, name, shards=2, close="hold")

    def ask(last):
        query = f"start={last['next']}&failed_by={last['failed_by']}"
        return json.loads(client.call("GET", f"/v1/jobs/{name}/wanted?{query}").body)

    with client.reporter("w") as reporter:
        for shard in 0, 1:
            reporter.fail(name, shard, "boom")
        reporter.flush()
        first = ask({"next": 0, "failed_by": 0})
        send(client, job, [0])
        assert sorted(first["shards"]) == [0, 1] and not ask(first)["done"]
        reporter.fail(name, 1, "boom")
    assert ask(first)["done"]
    assert job.status().progress.failures == job.cancel().result.failures == [Failure(1, "boom", "w")]


def test_a_loop_with_patience_ends_though_a_shard_has_neither_report_nor_failure(client, name):
    job = client.submit(name, shards=100, deadline_s=600)
    with client.reporter() as reporter:
        for shards in job.wanted(patience_s=0.2):
            reporter.report_many(job.id, shards[1:], 0.5, None, 1)
    assert list(job.status().progress.missing) == shards[:1]
    with pytest.raises(clippool.Invalid, match="patience_s"):
        next(job.wanted(patience_s=0))


def test_the_command_line_holds_a_job_lists_its_shards_and_grows_it(cluster, client, name):
    env, job = cluster.env(), client.job(name)
    assert run("submit", name, "--shards", 5, "--deadline", 600, "--close", "hold", env=env)[0] == 0
    send(client, job, range(5))
    assert "held" in job.status(wait=1).progress.waiting_for
    assert run("wanted", name, env=env)[:2] == (0, "")
    assert run("close", name, "--wait", env=env)[0] == 0

    assert run("submit", f"{name}-2", "--from", name, "--shards", 8, env=env)[0] == 0
    for shard in range(5, 8):
        with client.reporter() as reporter:
            reporter.fail(f"{name}-2", shard, "no image")
    assert sorted(run("wanted", f"{name}-2", "--patience", 0.1, env=env)[1].split()) == ["5", "6", "7"]


def test_a_held_job_waits_through_its_goal_and_a_redo(client, name):
    job, order = submit(client, name, stop={"half_width": 0.1}, close="hold")
    assert run_wanted(client, job) == list(order[:100])
    assert job.status(wait=1).status == "running"
    job.redo(order[:30].tolist())
    assert run_wanted(client, job) == list(order[:30])
    job.close()
    assert (job.result(60).closed_by, job.result().stop.shards) == ("stopped", 100)


def test_a_held_job_is_final_at_its_deadline(client, name):
    job, _ = submit(client, name, shards=3, deadline_s=3, close="hold")
    send(client, job, range(3))
    assert (job.result(60).closed_by, job.result().rollouts_run) == ("deadline", None)


def test_a_job_grows_and_runs_only_the_new_shards(client, name):
    job, _ = submit(client, name, shards=200)
    run_wanted(client, job)
    job.result(60)
    with pytest.raises(clippool.Invalid, match="cannot shrink"):
        client.submit(f"{name}-2", from_job=name, shards=199)
    grown = client.submit(f"{name}-2", from_job=name, shards=500)
    assert sorted(run_wanted(client, grown)) == [*range(200, 500)]
    result = grown.result(60)
    assert (result.estimate, result.earlier_results) == (pytest.approx(NEW[:500].mean()), 1)
    assert verify(grown.status(), grown.reports()).matches


def test_workers_stop_at_the_look_and_carry_on_with_only_what_is_new(crew):
    crew.hire("a", "b", "c")
    job = crew.submit(400, value_range=(0, 1), stop={"half_width": 0.2}, redundancy="none")
    result = job.result(TIMEOUT_S)
    assert {shard for shard, _, _ in crew.attempts()} == set(order_of(job.status().spec)[:100])
    assert (result.stop.shards, result.rollouts_run) == (100, 500)
    assert verify(job.status(), job.reports()).matches

    grown = crew.client.submit(f"{job.id}-on", from_job=job.id, shards=450)
    crew.exact_reports(grown)
    assert [shard for shard, _, _ in crew.attempts()] == [*range(450)]
    assert grown.result().rollouts_run == 350 * 5


def test_a_held_task_is_redone_and_every_rollout_is_counted(crew):
    crew.hire("a", "b")
    params = {"3": "raise", "only_once": str(crew.folder)}
    job = crew.submit(10, params, close="hold", redundancy="none", min_coverage=0.8)
    wait_for(lambda: job.status().progress.coverage == 1)
    assert job.status(wait=1).status == "running"
    job.redo([0, 1])
    wait_for(lambda: job.status().progress.coverage == 1)
    job.close()
    crew.exact_reports(job)
    # Shard 3 failed in its second rollout.
    assert job.result().rollouts_run == 10 * 5 + 2 * 5 + 2
    assert "rollouts run" in run("result", job.id, env=crew.cluster.env())[1]


def test_the_death_of_the_scheduler_runs_nothing_past_the_stop(tmp_path):
    with LocalCluster(tmp_path / "nodes", reducers=1) as cluster, closing(Crew(cluster, tmp_path)) as crew:
        crew.hire("a", "b", "c")
        for node in cluster.names:  # one of them schedules the task
            for mark in crew.trail.iterdir():
                mark.unlink()
            job = crew.submit(400, {"rollout_s": 0.02}, value_range=(0, 1), stop={"half_width": 0.2})
            wait_for(lambda: len(crew.attempts()) >= 40)
            cluster.kill(node)
            result = job.result(TIMEOUT_S)
            assert {shard for shard, _, _ in crew.attempts()} == result.counted
            assert 500 == result.rollouts <= result.rollouts_run <= 5 * len(crew.attempts()) + 3
            cluster.start(node)
            cluster.wait_healthy()


def test_a_nodes_death_while_workers_fill_a_look_changes_no_verdict(tmp_path):
    """With its own scores and every shard required, a verdict does not depend on who ran what, or when."""
    spec = {"value_range": (0, 1), "own_scores": True, "redundancy": "none"}
    with LocalCluster(tmp_path / "nodes", reducers=1) as cluster, closing(Crew(cluster, tmp_path)) as crew:
        crew.hire("a", "b", "c")
        old = crew.client.submit("old", shards=400, deadline_s=600, value_range=(0, 1))
        with crew.client.reporter() as reporter:
            reporter.report_many(old.id, range(400), 0.2, None, 5)
        old.result(TIMEOUT_S)
        spec["stop"] = {"baseline": old.id, "margin": 0.01}
        calm = crew.submit(400, **spec).result(TIMEOUT_S)
        assert (calm.closed_by, calm.stop.outcome) == ("stopped", "better")
        for node in cluster.names:  # one of them schedules the task
            for mark in crew.trail.iterdir():
                mark.unlink()
            job = crew.submit(400, {"rollout_s": 0.005}, **spec)
            wait_for(lambda: len(crew.attempts()) >= calm.stop.shards - 3)
            cluster.kill(node)
            result = job.result(TIMEOUT_S)
            assert (result.stop, result.interval, result.counted) == (calm.stop, calm.interval, calm.counted)
            cluster.start(node)
            cluster.wait_healthy()


def test_wanted_goes_past_a_look_whose_last_shard_never_reports(client, name):
    job, order = submit(client, name, stop={"half_width": 0.1}, deadline_s=45, min_coverage=0.985)
    with client.reporter(worker="w") as reporter:
        for shards in job.wanted():
            run = [shard for shard in shards if shard not in order[:2]]
            reporter.report_many(job.id, run, NEW[run], None, 20)
    assert (job.result(60).closed_by, job.result().stop.shards) == ("stopped", 150)


def test_a_redone_shard_is_wanted_though_a_held_job_meets_its_goal_without_it(client, name):
    job, order = submit(client, name, stop={"half_width": 0.1}, close="hold", min_coverage=0.98)

    def ask(start, generation):
        target = f"/v1/jobs/{name}/wanted?start={start}&generation={generation}"
        answer = json.loads(client.call("GET", target).body)
        return answer["shards"], answer["generation"], answer["done"]

    send(client, job, order[:110])
    job.redo([int(order[105])])
    assert ask(110, 0) == ([], 0, True)  # past the look, so it is listed only if the goal is unmet again
    job.redo([int(order[3])])
    assert ask(110, 0) == ([order[3], order[105]], 2, False)
    assert ask(110, 2) == ([], 2, False)
    assert run_wanted(client, job) == [order[3]]


def test_wanted_goes_past_a_look_whose_other_reports_were_all_taken_over(client, name):
    spec = {"deadline_s": 45, "min_coverage": 0.995}
    first, order = submit(client, name, close="hold", min_coverage=0.01)
    send(client, first, order[1:100])
    first.close()
    first.result(60)
    job = client.submit(f"{name}-on", from_job=name, stop={"half_width": 0.1}, close="auto", **spec)
    with client.reporter(worker="w") as reporter:
        for shards in job.wanted():
            run = [shard for shard in shards if shard != order[0]]
            reporter.report_many(job.id, run, NEW[run], None, 20)
    assert job.result(60).closed_by == "stopped"


def test_small_batches_past_a_looks_straggler_do_not_wait_for_each_other(client, name):
    job, order = submit(client, name, stop={"half_width": 0.1}, min_coverage=1)
    send(client, job, order[1:100])
    answer = client.call("GET", f"/v1/jobs/{name}/wanted?start=105&count=5")
    assert json.loads(answer.body)["shards"] == list(order[105:110])


def test_redone_shards_come_no_more_than_count_at_a_time(client, name):
    job, order = submit(client, name, shards=25, close="hold")
    batches = []
    with client.reporter(worker="w") as reporter:
        for shards in job.wanted(count=10):
            batches.append(shards)
            reporter.report_many(job.id, shards, NEW[shards], None, 20, generation=shards.generation)
            if len(batches) == 3:
                reporter.flush()
                job.redo(range(25))
    assert batches == 2 * [list(order[at : at + 10]) for at in (0, 10, 20)]


@pytest.mark.parametrize("is_new_loop", [False, True])
def test_a_hung_rerun_does_not_hold_the_loop_of_a_held_job_that_meets_its_goal(client, name, is_new_loop):
    job, order = submit(client, name, stop={"half_width": 0.1}, close="hold", min_coverage=0.9, deadline_s=90)
    again = []
    with client.reporter(worker="w") as reporter:
        for shards in job.wanted():
            if shards.generation:
                again += shards
                continue
            reporter.report_many(job.id, shards, NEW[shards], None, 20)
            reporter.flush()
            job.redo([int(order[0])])
            if is_new_loop:
                again += [shard for shards in job.wanted() for shard in shards]
                break
    assert (again, job.status().status) == ([order[0]], "running")
