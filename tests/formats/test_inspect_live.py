"""A live run gives Inspect's own headline, and is carried on only by the same run."""

import base64

import inspect_ai
import pytest
from inspect_ai import Epochs, SampleSource, Task, task_with
from inspect_ai.dataset import Sample
from inspect_ai.log import HeadlineMetric
from inspect_ai.model import ChatMessageUser, ContentImage, GenerateConfig, get_model
from inspect_ai.scorer import Score, accuracy, at_least, grouped, includes, match, mean, scorer
from inspect_ai.solver import basic_agent, chain, solver

import clippool.inspect
from tests.commands import as_json, run
from tests.formats.inspect_tasks import MODEL, answer, quiz

pytestmark = pytest.mark.integration

SUITES = [{"right": int(at < 6), "suite": "easy" if at < 6 else "hard"} for at in range(8)]


def grader(metrics, value):
    @scorer(metrics=metrics)
    def grade():
        async def score(state, target):
            return Score(value=value(state))

        return score

    return grade()


def is_right(state):
    return "C" if state.output.completion == "yes" else "P"


def alike():
    return grouped(accuracy(), "suite", all="groups")


HEADLINES = {
    "metric": lambda: ([grader([mean()], lambda _: 1), match()], {"metric": "accuracy"}),
    "score": lambda: ([match(), grader({"ok": [mean()]}, lambda _: {"ok": 0.25})], {"score": "ok"}),
    "reducer": lambda: (match(), {"reducer": "max"}),
    "groups": lambda: (grader([accuracy(), alike()], is_right), {"metric": "all"}),
    "stale": lambda: ([match(), grader([mean()], lambda _: 1)], {"scorer": "gone", "reducer": "max"}),
    "dict": lambda: (
        grader({"ok": [alike()]}, lambda state: {"ok": is_right(state)}),
        {"metric": "grouped_all"},
    ),
}


@pytest.mark.parametrize("case", HEADLINES)
def test_a_job_and_its_log_lead_with_the_tasks_headline(options, client, name, case):
    scorers, fields = HEADLINES[case]()
    epochs = Epochs(2, ["mean", "max"])
    task = quiz(SUITES, scorer=scorers, epochs=epochs, headline_metric=HeadlineMetric(**fields))
    [log] = inspect_ai.eval(task, **options)
    head = log.results.headline
    [own] = [one for one in log.results.scores if (one.name, one.reducer) == (head.score, head.reducer)]
    job = clippool.inspect.run(task, name, client=client, **options)
    estimates = job.result(timeout=60).estimate, as_json("pool", log.location)[0]["estimate"]
    assert estimates == pytest.approx([own.metrics[head.metric].value] * 2)


def test_a_conversion_under_a_dict_scorers_key_is_refused(options):
    metric = grouped(accuracy(to_float=lambda value: float(value == "C")), "suite")
    [log] = inspect_ai.eval(
        quiz(SUITES, scorer=grader({"ok": [metric]}, lambda s: {"ok": is_right(s)})), **options
    )
    assert "to_float" in run("pool", log.location)[2]


def test_the_specs_metrics_are_those_that_are_reported(options, client, name):
    spec = {"stop": {"half_width": 0.03}, "metrics": {"match": {"value_range": [0, 1]}}, "deadline_s": 60}
    job = clippool.inspect.run(
        quiz(SUITES, scorer=[includes(), match()]), name, spec=spec, client=client, **options
    )
    assert job.result(timeout=60).estimate == 0.75


def test_unscored_rollouts_stay_with_their_metric_in_any_order(options, client, name):
    sparse = grader({"cost": [mean()]}, lambda state: {"cost": 1 if state.epoch == 1 else float("nan")})
    spec = {"metrics": {"match": {}, "grade/cost": {}}, "min_coverage": 0.3}
    task, metrics = quiz(SUITES, scorer=[sparse, match()], epochs=2), ["grade/cost", "match"]
    job = clippool.inspect.run(task, name, metrics=metrics, spec=spec, client=client, **options)
    assert job.result(timeout=60).unscored == 0


def test_a_job_with_a_goal_waits_for_no_refused_report(options, client, name):
    spec = {"stop": {"half_width": 0.01}, "metrics": {"match": {"value_range": [0, 0.5]}}, "deadline_s": 120}
    with pytest.raises(clippool.Undelivered, match="refused"):
        clippool.inspect.run(quiz(SUITES * 10), name, spec=spec, client=client, **options)
    assert client.job(name).status().status == "running"


def test_a_task_that_adds_samples_is_refused_before_its_job_exists(options, client, name):
    class Rounds(SampleSource):
        def initial_samples(self):
            return list(quiz(SUITES).dataset)

        async def next_samples(self):
            return None

    with pytest.raises(clippool.Invalid, match="SampleSource"):
        clippool.inspect.run(Task(Rounds(), solver=answer(), scorer=match()), name, client=client, **options)
    with pytest.raises(clippool.NotFound):
        client.job(name).status()


def pictures(images=(0, 1), targets="AA"):
    contents = (
        [ContentImage(image=f"data:image/png;base64,{base64.b64encode(b'%d' % at).decode()}")]
        for at in images
    )
    metadata = {"right": 1, "crashes": [1, 2]}
    samples = [
        Sample([ChatMessageUser(content=content)], choices=["cat", "dog"], target=target, metadata=metadata)
        for content, target in zip(contents, targets, strict=True)
    ]
    return Task(samples, solver=answer(), scorer=match())


def model(effort):
    return get_model(MODEL, config=GenerateConfig(reasoning_effort=effort))


def agent(attempts):
    return basic_agent(init=answer(), max_attempts=attempts)


RUNS = {
    "model": lambda is_other: (pictures(), {"model": model("high" if is_other else "low")}),
    "role": lambda is_other: (pictures(), {"model_roles": {"grader": model("high" if is_other else "low")}}),
    "reducer": lambda is_other: (pictures(), {"epochs": Epochs(2, at_least(1, value=0.5 + is_other))}),
    "agent": lambda is_other: (task_with(pictures(), solver=agent(1 + is_other)), {}),
    "agent in the options": lambda is_other: (pictures(), {"solver": [agent(1 + is_other)]}),
    "images": lambda is_other: (pictures((1, 0) if is_other else (0, 1)), {}),
    "answers": lambda is_other: (pictures(targets="AB" if is_other else "AA"), {}),
}


@pytest.mark.parametrize("case", RUNS)
def test_only_the_same_run_carries_a_job_on(options, client, name, case):
    def start(is_other):
        task, more = RUNS[case](is_other)
        return clippool.inspect.run(task, name, client=client, fail_on_error=False, **options | more)

    assert start(False).status().status == start(False).status().status == "running"
    with pytest.raises(clippool.Conflict, match="params"):
        start(True)


@pytest.mark.parametrize(("count", "first", "last"), [(2, "a", "b"), (30, "A", "4")])
def test_choices_in_another_order_are_the_same_run(options, client, name, count, first, last):
    choices = [f"choice {at}" for at in range(count)]
    for order, target in ((choices, first), (choices[::-1], last)):
        sample = Sample("Which?", choices=order, target=target, metadata={"right": 1, "crashes": [1]})
        task = Task([sample], solver=answer(), scorer=match())
        job = clippool.inspect.run(task, name, client=client, fail_on_error=False, **options)
        assert job.status().status == "running"


def test_a_picture_is_known_by_its_bytes_and_a_url_without_its_signature(options, tmp_path):
    def start(call, order):
        for at in order:
            (tmp_path / f"{call}-{at}.png").write_bytes(b"%d" % at)
        images = [f"{tmp_path}/{call}-{at}.png" for at in order] + [f"http://127.0.0.1:9/a.png?sig={call}"]
        task = pictures((0, 1, 2), "AAA")
        for sample, image in zip(task.dataset, images, strict=True):
            sample.input[0].content[0].image = image
        return clippool.inspect.ShardFunction(lambda: task, log_dir=options["log_dir"]).spec(MODEL)["params"]

    assert start("first", (0, 1)) == start("second", (0, 1)) != start("third", (1, 0))


@solver
def with_examples(examples, is_chain, folder=None, max_messages=None):
    return chain(answer()) if is_chain else answer()


@pytest.mark.parametrize("is_chain", [False, True])
def test_the_ids_of_a_solvers_messages_do_not_make_another_run(options, client, name, is_chain):
    for call in 1, 2:
        more = {"folder": f"/scratch/{call}", "max_messages": 9} if is_chain else {}
        task = task_with(
            pictures(), solver=with_examples([ChatMessageUser(content="1 + 1")], is_chain, **more)
        )
        job = clippool.inspect.run(task, name, client=client, fail_on_error=False, **options)
        assert job.status().status == "running"
