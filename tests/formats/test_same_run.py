"""A resumed Inspect run is the same run, and logs are merged only where they are of one task and model."""

import json
import shutil
from pathlib import Path

import inspect_ai
import pytest
from inspect_ai import Epochs, Task
from inspect_ai.dataset import Sample
from inspect_ai.log import ProvenanceData, invalidate_samples, write_eval_log
from inspect_ai.model import ModelOutput, get_model
from inspect_ai.scorer import (
    Score,
    accuracy,
    aggregate,
    grouped,
    includes,
    match,
    mean,
    metric,
    scorer,
    stderr,
)
from inspect_ai.solver import solver, system_message
from inspect_ai.util import EarlyStop

import clippool.inspect
from clippool import formats
from clippool.model.shard import Shard
from tests.commands import as_json, run
from tests.formats.inspect_tasks import MODEL
from tests.formats.test_inspect_runs import SHARD
from tests.formats.test_parts import write_lm_eval

pytestmark = pytest.mark.integration

calls, failing = [], set()


@pytest.fixture(autouse=True)
def options(options):
    calls.clear()
    yield options | {"max_samples": 1}
    failing.clear()


async def answer(state, word):
    calls.append(state.input)
    if len(calls) in failing:
        raise RuntimeError("the provider is down")
    state.output = ModelOutput.from_content(MODEL, word)
    return state


@solver
def says_yes():
    async def solve(state, generate):
        return await answer(state, "yes")

    return solve


@solver
def says_no():
    async def solve(state, generate):
        return await answer(state, "no")

    return solve


def task(order=range(8), solver=says_yes, scorer=match, **fields):
    """Three quarters of the questions have the answer "yes"."""
    samples = [Sample(f"q{at}", target="no" if at % 4 == 3 else "yes") for at in order]
    return Task(samples, solver=solver(), scorer=scorer(), **fields)


def read(*paths, **rules):
    return formats.read(formats.find(list(map(str, paths)), []), formats.Rules(**rules))


def estimate(reports):
    return reports.rows["values"][:, 0, 0].mean()


def test_a_resumed_shuffle_asks_each_question(options, client, name):
    failing.add(11)
    for _ in range(2):
        job = clippool.inspect.run(task(range(20)), name, client=client, sample_shuffle=True, **options)
    assert (len(set(calls)), job.result(timeout=60).estimate) == (20, 0.75)


@pytest.mark.parametrize(
    ("order", "more"),
    [
        (range(7, -1, -1), {}),
        (range(8), {"model_args": {"model_path": "9000"}}),
        (range(8), {"temperature": 0.5}),
        (range(8), {"epochs": Epochs(4, "max")}),
    ],
)
def test_another_run_does_not_join_the_job(options, client, name, order, more):
    failing.add(3)
    clippool.inspect.run(task(), name, client=client, **options)
    before = len(calls)
    with pytest.raises(clippool.Conflict, match="differs in params"):
        clippool.inspect.run(task(order), name, client=client, **options | more)
    assert len(calls) == before
    job = clippool.inspect.run(task(), name, client=client, max_connections=3, **options)
    assert job.result(timeout=60).estimate == 0.75


@pytest.mark.parametrize(
    "fields", [{"epochs": 2}, {"epochs": 2, "fail_on_error": False}, {"epochs": Epochs(2, "max")}]
)
def test_a_second_run_finishes_a_task_with_epochs(options, client, name, fields):
    failing.add(12)
    for _ in range(2):
        job = clippool.inspect.run(task(**fields), name, client=client, **options)
    assert len(calls) > 16
    result = job.result(timeout=60)
    assert (result.estimate, result.rollout_coverage) == (0.75, 1)


@pytest.mark.parametrize("lost", [[9], range(9, 17)])
def test_the_best_of_two_needs_both_epochs(options, client, name, lost):
    failing.update(lost)
    fields = {"epochs": Epochs(2, "max"), "fail_on_error": False}
    job = clippool.inspect.run(task(**fields), name, client=client, **options)
    assert len(job.status().progress.counted) == 8 - len(lost)
    if len(lost) == 1:
        assert as_json("pool", options["log_dir"])[0]["rollout_coverage"] == 7 / 8
    else:
        assert "--reducer mean" in run("pool", options["log_dir"])[2]
    job = clippool.inspect.run(task(**fields), name, client=client, **options)
    assert job.result(timeout=60).estimate == 0.75


def test_scores_of_samples_that_all_crashed_are_sent(options, client, name):
    failing.update(range(9))
    job = clippool.inspect.run(task(fail_on_error=False), name, client=client, score_on_error=True, **options)
    assert not job.status().progress or not job.status().progress.missing
    assert job.result(timeout=60).estimate == 0


def test_a_worker_hides_no_failed_epoch_and_refuses_other_samples(options):
    failing.add(2)
    function = clippool.inspect.ShardFunction(lambda: task(epochs=2), log_dir=options["log_dir"])
    shard = Shard(**SHARD | {"params": function.spec(MODEL)["params"]})
    assert list(function(shard)) == [1, None]
    with pytest.raises(RuntimeError, match="other samples"):
        clippool.inspect.ShardFunction(lambda: task(range(7, -1, -1), epochs=2))(shard)


def test_logs_of_two_checkpoints_are_refused(options, tmp_path):
    for day, step in enumerate(("1000", "9000"), 1):
        inspect_ai.eval(task(name=f"t{day}"), model_args={"model_path": step, "device": day}, **options)
        config = {"model_args": f"pretrained=m,device=cuda:{day},revision={step}"}
        write_lm_eval(tmp_path / "m", {f"t{day}": [1]}, f"2026-01-0{day}T00-00-00", config=config)
    for folder in (options["log_dir"], tmp_path / "m"):
        with pytest.raises(clippool.Invalid, match="'1000', '9000'"):
            read(folder)
        assert len(read(folder, one_model=True).groups.names) == 2


def test_the_arms_of_one_run_are_groups_that_may_be_reported_one_at_a_time(options, cluster, client, name):
    logs = inspect_ai.eval([task(), task(solver=says_no, scorer=includes)], **options)
    whole = read(options["log_dir"])
    assert whole.shards == 16
    job = client.submit(name, deadline_s=600, **whole.spec_fields())
    for log in logs:
        code, _, error = run("report", log.location, "--job", name, env=cluster.env())
        assert not code, error
    assert len(job.status().progress.counted) == 16


@pytest.mark.parametrize("second", [{"solver": says_no}, {"order": [11, 15, 19, 23]}])
def test_another_task_under_one_name_is_not_taken_for_a_rerun(options, second):
    inspect_ai.eval(task(), **options)
    inspect_ai.eval(task(**second), **options)
    with pytest.raises(clippool.Invalid, match="--repeats apart"):
        read(options["log_dir"])
    assert len(read(options["log_dir"], repeats="apart").groups.names) == 2
    assert read(options["log_dir"], repeats="last").shards == 8


@pytest.mark.parametrize("kinds", [("eval", "eval"), ("eval", "json")])
@pytest.mark.parametrize("words", [60, 2000])
def test_questions_are_told_apart_after_any_preamble(options, tmp_path, words, kinds):
    def ask(topic, folder, log_format):
        samples = [Sample(f"{'Think. ' * words}{topic} {at}", target="yes") for at in range(4)]
        own = options | {"log_dir": str(tmp_path / folder), "log_format": log_format}
        inspect_ai.eval(Task(samples, solver=says_yes(), scorer=match()), **own)

    ask("algebra", "first", kinds[0])
    ask("algebra", "again", kinds[1])
    ask("biology", "other", kinds[1])
    assert read(tmp_path / "first", tmp_path / "again").shards == 4
    with pytest.raises(clippool.Invalid, match="has another input"):
        read(tmp_path / "first", tmp_path / "other")


def test_parts_that_share_no_sample_must_share_their_set_up(options):
    inspect_ai.eval(task(), limit=(0, 3), **options)
    inspect_ai.eval(task(), limit=(3, 6), max_connections=2, **options)
    assert read(options["log_dir"]).shards == 6
    inspect_ai.eval(task(), limit=(6, 8), temperature=1, **options)
    with pytest.raises(clippool.Invalid, match="another temperature"):
        read(options["log_dir"])


@pytest.mark.parametrize("second", [2, Epochs(3, "max")])
def test_scores_of_two_reducers_are_not_mixed(options, second):
    inspect_ai.eval(task(), epochs=Epochs(2, "max"), **options)
    inspect_ai.eval(task(), epochs=second, limit=4, **options)
    with pytest.raises(clippool.Invalid, match="--reducer mean"):
        read(options["log_dir"], repeats="last")
    assert estimate(read(options["log_dir"], filter_name="mean")) == 0.75


def test_a_run_that_was_replaced_whole_is_not_held_against_later_parts(options):
    inspect_ai.eval(task(), epochs=Epochs(2, "max"), temperature=1, **options)
    inspect_ai.eval(task(), **options)
    inspect_ai.eval(task(), limit=4, **options)
    assert estimate(read(options["log_dir"])) == 0.75


def test_nor_are_trial_runs_against_each_other(options):
    for id, temperature in (3, 0.1), (7, 0.2), (None, 0.3):
        inspect_ai.eval(task(), sample_id=id, temperature=temperature, **options)
    assert estimate(read(options["log_dir"])) == 0.75


def test_epochs_that_early_stopping_skipped_have_not_failed(options):
    class OnlyTheFirst:
        async def start_task(self, task, samples, epochs):
            return "first"

        async def schedule_sample(self, id, epoch):
            return EarlyStop(id=id, epoch=epoch) if epoch > 1 and id % 4 else None

        async def complete_sample(self, id, epoch, scores):
            pass

        async def complete_task(self):
            return {}

    inspect_ai.eval(task(epochs=Epochs(3, "max"), early_stopping=OnlyTheFirst()), **options)
    assert estimate(read(options["log_dir"])) == 0.75


def test_samples_weigh_alike_beside_clusters_whatever_their_epochs(options, cluster, client, name, tmp_path):
    samples = [Sample(f"q{at}", target="no", metadata={"passage": at // 2}) for at in range(8)]
    metrics = [accuracy(), stderr(cluster="passage")]
    reading = Task(samples, solver=says_yes(), scorer=match(), metrics=metrics, name="reading")
    logs = inspect_ai.eval([reading, task(name="maths", epochs=5)], **options)
    assert as_json("pool", options["log_dir"])[0]["estimate"] == pytest.approx(0.375)
    spec = run("pool", options["log_dir"], "--print-spec")[1]
    job = client.submit(name, deadline_s=600, **json.loads(spec))
    for log in logs:
        code, _, error = run("report", log.location, "--job", name, env=cluster.env())
        assert not code, error
    assert job.result(timeout=60).estimate == pytest.approx(0.375)


def passages(lookups):
    """Twenty passages of two questions. Only the first `lookups` are of that kind, and pass."""
    samples = [
        Sample(f"q{at}", target="yes" if is_so else "no", metadata={"passage": at // 2, "kind": str(is_so)})
        for at, is_so in enumerate(at in lookups for at in range(40))
    ]
    metrics = [grouped(accuracy(), "kind", all="groups"), stderr(cluster="passage")]
    return Task(samples, solver=says_yes(), scorer=match(), metrics=metrics)


def test_groups_weigh_alike_though_a_passage_is_in_two(options, client, name):
    job = clippool.inspect.run(passages(range(5)), name, client=client, **options)
    assert job.result(timeout=60).estimate == as_json("pool", options["log_dir"])[0]["estimate"] == 0.5


def test_a_part_has_its_jobs_shards_however_many_of_its_passages_are_in_two(options, cluster, client, name):
    logs = [inspect_ai.eval(passages(range(5)), limit=limit, **options)[0] for limit in ((0, 8), (8, 40))]
    job = client.submit(
        name, deadline_s=600, **json.loads(run("pool", options["log_dir"], "--print-spec")[1])
    )
    for log in logs:
        code, _, error = run("report", log.location, "--job", name, env=cluster.env())
        assert not code, error
    assert job.result(timeout=60).estimate == 0.5


def test_groups_that_share_many_passages_are_refused_unless_they_are_of_one_size(options):
    [even] = inspect_ai.eval(passages(range(0, 40, 2)), **options)
    assert (read(even.location).shards, estimate(read(even.location))) == (20, 0.5)
    [uneven] = inspect_ai.eval(passages(range(0, 20, 2)), **options)
    with pytest.raises(clippool.Invalid, match="in several groups"):
        read(uneven.location)


def test_a_rerun_of_one_lm_eval_task_keeps_its_groups_weights(tmp_path):
    write_lm_eval(tmp_path, {"large": [1] * 9 + [0], "small": [0, 0]})
    [path] = tmp_path.glob("results*")
    totals = json.loads(path.read_text()) | {"group_subtasks": {"suite": ["large", "small"]}}
    totals["results"]["suite"] = {"acc,none": 0.45}
    path.write_text(json.dumps(totals))
    for day, tasks in enumerate([{"small": [0, 1]}, {"large": [1] * 9 + [0]}], 2):
        write_lm_eval(tmp_path, tasks, f"2026-01-0{day}T00-00-00.000000")
        assert as_json("pool", tmp_path)[0]["estimate"] == pytest.approx(0.7)


@scorer(metrics=[accuracy()])
def always():
    async def score(state, target):
        return Score(value=1)

    return score


def test_a_log_that_was_scored_again_replaces_its_original(options):
    [log] = inspect_ai.eval(task(), **options)
    copy = log.location.replace(".eval", "-scored.eval")
    write_eval_log(inspect_ai.score(log, always(), action="overwrite", display="none"), copy)
    assert estimate(read(options["log_dir"])) == 1
    shutil.move(copy, Path(copy).with_name("other.eval"))
    with pytest.raises(clippool.Invalid, match="two scorings"):
        read(options["log_dir"])


def test_a_scorer_that_the_reductions_lack_still_leads(options):
    [log] = inspect_ai.eval(task(scorer=lambda: [match(), always()], epochs=Epochs(2, "max")), **options)
    log.reductions = log.reductions[1:]
    write_eval_log(log, log.location)
    assert estimate(read(log.location)) == 0.75


def test_a_failed_log_with_a_reducer_reads_alone_and_beside_its_rerun(options):
    failing.add(12)
    inspect_ai.eval(task(epochs=Epochs(2, "max")), **options)
    assert len(read(options["log_dir"]).rows) == 3
    inspect_ai.eval(task(epochs=Epochs(2, "max")), **options)
    assert estimate(read(options["log_dir"])) == 0.75


def test_an_earlier_log_does_not_fill_in_for_an_invalidated_sample(options):
    failing.add(5)
    inspect_ai.eval(task(), **options)
    [log] = inspect_ai.eval(task(), **options)
    [failed] = (path for path in Path(options["log_dir"]).glob("*.eval") if str(path) != log.location)
    log.eval.task_id = inspect_ai.log.read_eval_log(failed).eval.task_id  # as in a retry
    write_eval_log(invalidate_samples(log, [log.samples[0].uuid], ProvenanceData(author="a")), log.location)
    assert len(read(options["log_dir"]).rows) == 7


@metric
def highest():
    return lambda scores: max(one.as_float() for one in scores)


@scorer(metrics=[aggregate("b", mean())])
def two_keys():
    async def score(state, target):
        return Score(value={"a": 0.9, "b": 0.25})

    return score


@pytest.mark.parametrize(
    ("fields", "figure"), [({"scorer": always, "metrics": [highest()]}, "1"), ({"scorer": two_keys}, "0.25")]
)
def test_a_figure_that_is_no_mean_gets_a_note(options, fields, figure):
    inspect_ai.eval(task(**fields), **options)
    assert any("own figure" in note and f", {figure}," in note for note in read(options["log_dir"]).notes)


def test_a_model_that_is_given_as_an_object_is_known_by_its_arguments(options, client, name):
    failing.add(3)
    first, second = (options | {"model": get_model(MODEL, model_path=step)} for step in ("1000", "9000"))
    clippool.inspect.run(task(), name, client=client, **first)
    with pytest.raises(clippool.Conflict, match="other settings"):
        clippool.inspect.run(task(), name, client=client, **second)


def test_a_job_with_a_goal_is_resumed_too(options, client, name):
    failing.add(12)
    spec = {"stop": {"half_width": 0.01}, "metrics": {"match": {"value_range": [0, 1]}}}
    for _ in range(2):
        job = clippool.inspect.run(
            task(epochs=2, fail_on_error=False), name, client=client, spec=spec, **options
        )
    assert job.result(timeout=60).rollout_coverage == 1


def test_a_job_that_carries_on_another_may_have_more_samples(options, client, name):
    clippool.inspect.run(task(), name, client=client, limit=4, **options).wait(60)
    job = clippool.inspect.run(task(), f"{name}-more", client=client, spec={"from_job": name}, **options)
    assert (job.result(timeout=60).estimate, len(calls)) == (0.75, 8)


def test_another_prompt_is_mixed_in_neither_live_nor_from_logs(options, client, name):
    def prompted(text):
        return task(solver=lambda: [system_message(text), says_yes()])

    failing.add(5)
    clippool.inspect.run(prompted("Be brief"), name, client=client, **options)
    with pytest.raises(clippool.Conflict, match="a solver"):
        clippool.inspect.run(prompted("Think first"), name, client=client, **options)
    inspect_ai.eval(prompted("Think first"), limit=2, **options)
    with pytest.raises(clippool.Invalid, match="another solver_args"):
        read(options["log_dir"])
    job = clippool.inspect.run(prompted("Be brief"), name, client=client, **options)
    assert job.result(timeout=60).estimate == 0.75
