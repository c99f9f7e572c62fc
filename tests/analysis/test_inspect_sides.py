"""Questions about logs that the real Inspect AI writes here."""

import shutil
from itertools import permutations, product

import inspect_ai
import numpy as np
import pytest
from inspect_ai.dataset import Sample
from inspect_ai.model import ChatMessageUser, ContentImage, ContentText, ModelOutput
from inspect_ai.scorer import includes, match
from inspect_ai.solver import solver

import clippool.inspect
from clippool import Conflict, Invalid, compare, figures, gate, rank, read_files, regressed
from clippool.analysis import asked
from tests.commands import run

pytestmark = pytest.mark.integration


@solver
def right_in_some_epochs():
    async def solve(state, generate):
        if (state.input_text, state.epoch) == ("question 99", 4):
            raise RuntimeError("the sandbox died")
        is_right = state.epoch <= int(state.input_text.split()[-1]) % 5
        state.output = ModelOutput.from_content("mockllm/a", "yes" if is_right else "no")
        return state

    return solve


@pytest.fixture
def log(tmp_path):
    def write(reducer="mean", questions=range(10), name="quiz", scorer=includes, prompt=""):
        samples = [Sample(f"{prompt}question {at}", target="yes") for at in questions]
        epochs = inspect_ai.Epochs(4, reducer)
        task = inspect_ai.Task(
            samples, solver=right_in_some_epochs(), scorer=scorer(), name=name, epochs=epochs
        )
        return inspect_ai.eval(task, model="mockllm/a", log_dir=str(tmp_path), display="none", max_samples=1)[
            0
        ].location

    return write


def test_two_reducers_are_never_compared(log):
    paths = log("mean"), log("max")
    for question in compare, regressed, lambda *both: rank(both):
        with pytest.raises(Conflict, match=r"'mean', and .* by 'max of 4'"):
            question(*(read_files(path, name=name) for path, name in zip(paths, "ab", strict=True)))
    assert compare(*(read_files(path, filter_name="mean") for path in paths)).difference == 0


def test_pass_at_k_comes_from_the_epochs(log):
    found = figures(read_files(log("max")), "mean", "pass@1", "pass^4")
    assert [one.estimate for one in found.values()] == pytest.approx([0.8, 0.5, 0.2])


def test_a_job_keeps_the_reducer_of_its_log(log, cluster, client, name, tmp_path):
    (spec := tmp_path / "spec").write_text(run("pool", path := log("max"), "--print-spec")[1])
    assert run("submit", name, "--spec", spec, "--deadline-s", 600, env=cluster.env())[0] == 0
    assert run("report", path, "--job", name, env=cluster.env())[0] == 0
    client.job(name).result(timeout=60)
    [job] = client.evaluations([name])
    assert compare(job, read_files(path)).difference == 0
    with pytest.raises(Invalid, match="max of 4"):
        figures(job, "pass@1")
    with pytest.raises(Conflict, match="max of 4"):
        compare(job, read_files(log()))


def test_logs_that_are_stored_as_jobs_pair_by_what_they_ask(log, cluster, client, name, tmp_path):
    def submit(id, path):
        (spec := tmp_path / "spec").write_text(run("pool", path, "--print-spec")[1])
        assert run("submit", id, "--spec", spec, "--deadline-s", 600, env=cluster.env())[0] == 0

    def store(id, path):
        assert run("report", path, "--job", id, env=cluster.env())[0] == 0
        client.job(id).result(timeout=60)
        return client.evaluations([id])[0]

    first, shuffled, others = (log(questions=some) for some in (range(10), range(9, -1, -1), range(10, 20)))
    submit(name, first)
    for path in shuffled, others:
        code, _, error = run("report", path, "--job", name, env=cluster.env())
        assert code and "other questions" in error
    stored = store(name, log(prompt="Think first, and then answer this "))
    submit(f"{name}-shuffled", shuffled)
    for other in store(f"{name}-shuffled", shuffled), read_files(shuffled):
        found = compare(stored, other)
        assert (found.pairs, found.changed) == (10, [])
    submit(f"{name}-others", others)
    with pytest.raises(Conflict, match="different tasks"):
        compare(stored, store(f"{name}-others", others))


def test_a_stored_log_is_carried_on_with_more_samples(log, cluster, client, name, tmp_path):
    for id, size, options in (name, 5, []), (f"{name}-all", 10, ["--from", name]):
        (spec := tmp_path / "spec").write_text(
            run("pool", path := log(questions=range(size)), "--print-spec")[1]
        )
        assert run("submit", id, "--spec", spec, "--deadline-s", 600, *options, env=cluster.env())[0] == 0
        assert run("report", path, "--job", id, env=cluster.env())[0] == 0
        assert len(client.job(id).result(timeout=60).counted) == size


def test_two_tasks_of_the_same_questions_are_reported_one_at_a_time(log, cluster, client, name, tmp_path):
    wordless = [" ".join(order) for order in permutations("1234")][:10]
    paths = [log(questions=wordless, name=task) for task in ("plain", "cot")]
    (spec := tmp_path / "spec").write_text(run("pool", *paths, "--print-spec")[1])
    assert run("submit", name, "--spec", spec, "--deadline-s", 600, env=cluster.env())[0] == 0
    assert [run("report", path, "--job", name, env=cluster.env())[0] for path in paths] == [0, 0]


def test_samples_with_no_ids_pair_by_what_they_ask(log):
    first = read_files(log())
    for other in log(questions=range(9, -1, -1)), log(name="renamed"):
        found = compare(first, read_files(other))
        assert (found.pairs, found.changed) == (10, [])
    with pytest.raises(Conflict, match="different tasks"):
        compare(first, read_files(log(questions=range(10, 20), name="other")))


def test_default_ids_pair_a_reworded_prompt_and_not_other_questions(log):
    first = read_files(path := log())
    assert compare(first, read_files(log(prompt="Think first, and then answer this "))).pairs == 10
    for prompt in "", "Answer this ":
        with pytest.raises(Conflict, match="different tasks"):
            compare(first, read_files(log(questions=range(10, 20), prompt=prompt)))
    found = compare(first, read_files(other := log(questions=[*range(7), 17, 18, 19])))
    assert (found.pairs, found.only_in_a) == (7, 3)
    assert run("compare", path, other, "--fail-if-worse", 0.9)[0] == 5


def test_a_question_is_known_beside_other_documents():
    def asked_with(questions, documents):
        texts = [
            " ".join(
                [*(f"{documents}{at}x{one}" for one in range(90)), *(f"q{at}x{one}" for one in range(12))]
            )
            for at in questions
        ]
        return asked.Asked(np.array(list(map(hash, texts))), texts)

    first, at = asked_with(range(10), "a"), (np.arange(10), np.arange(10))
    assert not asked.are_other_questions(first, asked_with(range(10), "b"), at)
    assert asked.are_other_questions(first, asked_with(range(10, 20), "b"), at)


@pytest.fixture
def job(cluster, client, name, tmp_path, monkeypatch):
    """Runs a task through the connector, and gives its job and its log."""
    monkeypatch.setattr(asked, "MAX_DESCRIBED", 10)
    for key, value in cluster.env().items():
        monkeypatch.setenv(key, value)

    def run_task(questions=range(10), prompt="", task_name="quiz", samples=(), **options):
        samples = samples or [Sample(f"{prompt}question {at}", target="yes") for at in questions]
        task = inspect_ai.Task(
            samples, solver=right_in_some_epochs(), scorer=includes(), epochs=2, name=task_name
        )
        folder = tmp_path / (id := f"{name}-{len(list(tmp_path.iterdir()))}")
        options |= {"model": "mockllm/a", "log_dir": str(folder), "display": "none"}
        clippool.inspect.run(task, id, **options).result(timeout=60)
        return client.evaluations([id])[0], read_files(folder)

    return run_task


def test_jobs_with_default_ids_pair_as_their_logs_do(job):
    first, _ = job()
    for other in (
        *job(sample_shuffle=2),
        *job(prompt="Think first, and then answer this "),
        *job(task_name="renamed"),
        *job(samples=[Sample(f"question {at}", target="yes", id=at) for at in range(10)]),
    ):
        found = compare(first, other)
        assert (found.pairs, found.changed) == (10, [])
    for other in *job(range(10, 20)), *job(prompt="code ", task_name="code"):
        with pytest.raises(Conflict, match="different tasks"):
            compare(first, other)


def test_jobs_too_large_to_describe_pair_only_if_nothing_shows_other_questions(job):
    first, log = job(range(30))
    for other in log, job(range(30))[0], job(range(35))[0]:
        assert compare(first, other).pairs == 30
    for other, _ in job(range(30), sample_shuffle=2), job([*range(10), *range(40, 60)]):
        with pytest.raises(Conflict, match="different tasks"):
            compare(first, other)


def test_a_question_that_was_dropped_past_the_described_ones_is_noticed(job, monkeypatch):
    monkeypatch.setattr(asked, "MAX_MARKS", 50)
    first, log = job(range(60))
    for prompt in "", "Think first, and then answer this ":
        for other in job(range(45), prompt):
            assert compare(first, other).pairs == compare(log, other).pairs == 45
        shifted, its_log = job([*range(35), *range(36, 59)], prompt)
        for sides in (first, shifted), (log, shifted), (first, its_log), *[(log, its_log)] * bool(prompt):
            with pytest.raises(Conflict, match="different tasks"):
                compare(*sides)


def test_a_subset_of_default_ids_pairs_no_other_questions(job):
    subset = {"sample_id": list(range(20, 28))}
    first = job(range(30), **subset)
    for a, b in product(first, job(range(30), "Think first, and then answer this ", **subset)):
        assert compare(a, b).pairs == 8
    for a, b in product(first, job(range(30, 60), **subset)):
        with pytest.raises(Conflict, match="different tasks"):
            compare(a, b)


def test_jobs_pair_despite_a_mended_target_or_under_their_own_numbers(job):
    mended = [Sample(f"question {at}", target=["yes", "yeah"][: 1 + (at == 20)]) for at in range(30)]
    assert compare(job(range(30))[0], job(samples=mended)[0]).pairs == 30
    bare, in_context = (
        job(samples=[Sample(f"{start(at)} {at}", target="yes", id=at) for at in range(10)])[0]
        for start in (lambda at: f"ask{at}", lambda at: " ".join(f"w{at}x{one}" for one in range(50)))
    )
    assert compare(bare, in_context).pairs == 10


@pytest.mark.parametrize("differing", ["choices", "pictures"])
def test_samples_with_one_text_pair_by_what_else_they_show(job, differing):
    def sample(at):
        if differing == "choices":
            return Sample(
                "question 2", choices=[f"{at} cats", f"{at} dogs"], target="yes" if at % 2 else "maybe"
            )
        picture = ContentImage(image=f"data:image/png;base64,{at:0200}")
        message = ChatMessageUser(content=[picture, ContentText(text="question 2")])
        return Sample([message], target="yes" if at % 2 else "maybe")

    plain, shuffled = (job(samples=list(map(sample, range(10))), sample_shuffle=seed) for seed in (None, 2))
    for pair in *zip(plain, shuffled, strict=True), plain:
        found = compare(*pair)
        assert (found.pairs, found.changed) == (10, [])


@solver
def right_by_metadata(notes):
    async def solve(state, generate):
        state.output = ModelOutput.from_content("mockllm/a", "yes" if state.metadata["n"] % 2 else "no")
        if notes:
            state.metadata["note"] = notes[state.sample_id - 1]
            del state.metadata["n"]
        return state

    return solve


def test_logs_whose_samples_differ_only_in_metadata_pair_by_it_unless_a_solver_wrote_it(tmp_path):
    def log_of(order, notes=()):
        samples = [Sample("Do the task.", target="yes", metadata={"n": n}) for n in order]
        task = inspect_ai.Task(samples, solver=right_by_metadata(list(notes)), scorer=includes(), name="quiz")
        [log] = inspect_ai.eval(task, model="mockllm/a", log_dir=str(tmp_path), display="none")
        return read_files(log.location)

    shuffled = log_of(range(10)), log_of(range(9, -1, -1))
    noted = log_of(range(10), range(10)), log_of(range(10), range(8, 18))
    for found in compare(*shuffled), compare(*noted):
        assert (found.pairs, found.changed) == (10, [])


def test_jobs_whose_samples_differ_only_in_metadata_pair_by_it_unless_it_varies(job):
    def run_task(order, **more):
        targets = "maybe", "yes"
        return job(
            samples=[Sample("question 2", target=targets[n % 2], metadata={"n": n} | more) for n in order]
        )

    first = run_task(range(10))
    for order, more in (range(1, 10), {}), (range(9), {"folder": "other"}):
        for a, b in product(first, run_task(order, **more)):
            found = compare(a, b)
            assert (found.pairs, found.changed) == (9, [])
            assert not regressed(a, b).to_pandas().regressed.any() and found.difference == 0


def test_a_failed_log_is_reduced_to_pass_k(log):
    assert read_files(log("pass_k_2", [2, 3, 4, 99])).result.estimate == pytest.approx(
        (1 / 6 + 1 / 2 + 1) / 3
    )


def test_the_gate_does_not_pass_the_fall_of_a_task_with_its_own_scorer(log, tmp_path):
    def both(name, target):
        (folder := tmp_path / name).mkdir()
        samples = [Sample(f"word {5 * at + 4}", target=target, id=f"w{at}") for at in range(12)]
        words = inspect_ai.Task(samples, solver=right_in_some_epochs(), scorer=match(), name="words")
        inspect_ai.eval(words, model="mockllm/a", log_dir=str(folder), display="none")
        shutil.copy(quiz, folder)
        return read_files(folder, metrics=["includes", "match"])

    quiz = log(questions=range(40))
    first = both("a", "yes")
    assert gate(compare(first, both("same", "yes")), 0.4)
    verdict = gate(compare(first, both("fallen", "no")), 0.4)
    assert (verdict.outcome, verdict.groups) == ("cannot_tell", ["words"])


def test_tasks_with_their_own_scorers_need_not_run_again(log, tmp_path):
    log(), log(name="words", scorer=match)
    for words in ["pool", tmp_path], ["compare", tmp_path, tmp_path]:
        assert "has only other metrics" in (said := run(*words)[1]) and "run them again" not in said
