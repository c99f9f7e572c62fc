"""`clippool.spend` in real workers, budgets on real nodes, and what a team says that it has spent."""

import math
from contextlib import closing

import pytest

import clippool
from tests import commands
from tests.worker.crew import TIMEOUT_S, Crew, wait_for

pytestmark = [pytest.mark.integration, pytest.mark.slow]

EVERY_WAY = """
import asyncio, multiprocessing, subprocess, sys, threading
import clippool

def work(params):
    clippool.spend(direct=1, **{(job := params["name"]): 1})
    for kind, unit in (threading.Thread, "thread"), (multiprocessing.get_context("fork").Process, "fork"):
        if job == "alone" or unit == "fork":
            (other := kind(target=clippool.spend, kwargs={unit: 1})).start()
            other.join()
    subprocess.run([sys.executable, "-c", f"import clippool; clippool.spend(command=1, {job}=1)"], check=True)
    return 1
"""
FUNCTIONS = {
    "async": "@clippool.rollout\nasync def run(one):\n    return await asyncio.to_thread(work, one.params)",
    "plain": "@clippool.rollout\ndef run(one):\n    work(one.params)\n    return 1",
    "shard": "def run(one):\n    for _ in range(2):\n        work(one.params)\n        yield 1",
}
COSTLY = """
import asyncio
import clippool

@clippool.rollout
async def run(rollout):
    await asyncio.sleep(0.05)
    clippool.spend(tokens=100, dollars=0.1)
    if (rollout.shard, rollout.index, rollout.attempt) == (0, 0, 0):
        clippool.spend(dollars=float("nan"))
    return 1
"""


def hired(cluster, folder, source, *options):
    crew = Crew(cluster, folder)
    (folder / f"{crew.module}.py").write_text(source)
    crew.hire("spender", options=list(options))
    return closing(crew)


@pytest.mark.parametrize("form", FUNCTIONS)
def test_a_rollout_spends_from_its_threads_forks_and_commands(cluster, tmp_path, form):
    options = ["--concurrency", "8"] * (form == "async")
    with hired(cluster, tmp_path, EVERY_WAY + FUNCTIONS[form], *options) as crew:
        spec = {"rollouts_per_shard": 2, "redundancy": "none"}
        usual = {"direct": 2, "fork": 2, "command": 2}
        assert crew.submit(1, {"name": "alone"}, **spec).result(TIMEOUT_S).spent == usual | {
            "alone": 4,
            "thread": 2,
        }
        jobs = {name: crew.submit(1, {"name": name}, **spec) for name in "ab"}
        for name, job in jobs.items():
            assert job.result(TIMEOUT_S).spent == usual | {name: 4}


def test_a_budget_closes_a_job_as_incomplete_and_a_larger_one_carries_it_on(cluster, tmp_path):
    with hired(cluster, tmp_path, COSTLY, "--concurrency", "4") as crew:
        job = crew.submit(20, rollouts_per_shard=4, budget={"dollars": 2}, max_running=4, min_coverage=1)
        with pytest.raises(clippool.Incomplete, match="its budget was spent"):
            job.result(TIMEOUT_S)
        first = job.status().result
        assert first.closed_by == "budget" and 2 <= first.spent["dollars"] <= 2.3
        assert (first.spent["tokens"], first.unmetered_draws) == (100 * first.rollouts_run, 0)
        for verb in "status", "verify":
            assert f"{first.spent['tokens']:,.0f} tokens" in commands.run(verb, job.id, env=cluster.env())[1]
        same = crew.client.submit(f"{job.id}-same", from_job=job.id)
        with pytest.raises(clippool.Incomplete, match="its budget was spent"):
            same.result(TIMEOUT_S)
        assert same.status().result.spent == first.spent
        last = crew.client.submit(f"{job.id}-more", from_job=same.id, budget={"dollars": 20}).result(
            TIMEOUT_S
        )
        assert (last.closed_by, last.rollouts) == ("all_shards", 80)
        assert last.spent["tokens"] == 100 * (first.rollouts_run + last.rollouts_run) >= 8100
        assert "dollars must be a number from 0" in str([first.errors, last.errors])


def test_a_held_job_whose_budget_is_spent_waits_for_close(cluster, tmp_path):
    with hired(cluster, tmp_path, COSTLY, "--concurrency", "4") as crew:
        job = crew.submit(8, budget={"tokens": 2800}, max_running=2, close="hold")
        wait_for(lambda: (job.status().progress.spent or {}).get("tokens", 0) >= 2800)
        assert job.wait(1).status == "running"
        job.close()
        with pytest.raises(clippool.Incomplete, match="its budget was spent"):
            job.result(TIMEOUT_S)
        assert job.status().result.spent["tokens"] == 100 * job.status().result.rollouts_run


def test_a_team_says_what_its_own_rollouts_have_spent(cluster):
    with (
        clippool.Client(cluster.urls, cluster.token) as one,
        clippool.Client(cluster.urls, cluster.token) as other,
    ):
        job = one.submit("own-spending", shards=1, deadline_s=600)
        for client in one, one, other:
            client.job(job.id).spend(dollars=0.1)
        for tokens in 5, 7, 7, 5:
            one.call("POST", f"/v1/jobs/{job.id}/spent", b'{"meter": "m", "spent": {"tokens": %d}}' % tokens)
        assert job.status().progress.spent == (total := {"dollars": 0.3, "tokens": 7})
        with one.reporter() as reporter:
            reporter.report_scores(job.id, 0, [1, 0])
        assert job.result(TIMEOUT_S).spent == total
        with pytest.raises(clippool.Conflict):
            job.spend(dollars=1)


def test_bad_amounts_and_budgets_are_refused(cluster):
    for amounts in *({"x": one} for one in (math.nan, -1, math.inf, 1e16, "1", True)), {"A b": 1}:
        with pytest.raises(clippool.Invalid):
            clippool.spend(**amounts)
    with clippool.Client(cluster.urls, cluster.token) as client:
        for budget in {}, {"x": 0}, {"x": -1}, {"x": math.nan}, {"x": math.inf}, {"A b": 1}, 5:
            with pytest.raises(clippool.Invalid, match="budget"):
                client.submit("bad-budget", shards=1, deadline_s=60, task="a:b", budget=budget)
        with pytest.raises(clippool.Invalid, match="budget needs a task"):
            client.submit("bad-budget", shards=1, deadline_s=60, budget={"x": 1})
        for per_s in 0, -1, math.nan, math.inf, 1e7, "1", None:
            with pytest.raises(clippool.Invalid, match="per_s"):
                client.set_limit("bad-rate", per_s=per_s)


def test_the_commands_set_a_rate_and_a_budget(cluster):
    def run(words):
        return commands.run(*words.split(), env=cluster.env())

    assert run("limits set by-command --per-s 2.5")[0] == 0
    assert "2.5" in run("limits list")[1]
    submit = "submit by-command --task a:b --shards 1 --deadline-s 60 --budget"
    assert "once" in run(f"{submit} dollars=5 --budget dollars=50")[2]
    assert "UNIT=N" in run(f"{submit} 50")[2] and run(f"{submit} dollars=50 --budget tokens=1e6")[0] == 0
    with clippool.Client(cluster.urls, cluster.token) as client:
        assert (client.limits()["by-command"], client.rates()["by-command"]) == (None, 2.5)
        assert client.job("by-command").status().spec.budget == {"dollars": 50, "tokens": 1e6}
        client.job("by-command").cancel()
