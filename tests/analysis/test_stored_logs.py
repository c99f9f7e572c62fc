"""Logs of several Inspect tasks, or of pictures, pair only the same questions, also in a job."""

import pytest

from clippool import Conflict, compare, read_files
from clippool.analysis import asked
from clippool.analysis.asked import Asked, are_other_questions
from clippool.formats.running.questions import params_for
from clippool.model.spec import Spec
from tests.analysis.test_asked import REWORDED, prose
from tests.commands import run
from tests.formats.test_agents import write
from tests.formats.test_layouts import read_paths

SIZE = 150


def log(folder, task, inputs):
    samples = [
        {"id": at + 1, "epoch": 1, "input": one, "scores": {"match": {"value": at % 2}}}
        for at, one in enumerate(inputs)
    ]
    header = {"task": task, "task_id": task, "model": "m", "dataset": {"samples": len(samples)}}
    write(folder / f"{task}.json", {"version": 2, "status": "success", "eval": header, "samples": samples})


def two_tasks(folder, second=range(SIZE), before=""):
    """Each task has a long prompt of its own."""
    for task, questions in ("one", range(SIZE)), ("two", second):
        log(folder, task, [before + prose(task, 60) + prose(f"{task} {at}", 10) for at in questions])
    return folder


def pictures(folder, numbers, text="Count the birds."):
    parts = ([{"type": "text", "text": text}, {"type": "image", "image": f"data:{at}"}] for at in numbers)
    log(folder, "birds", [[{"role": "user", "content": one}] for one in parts])
    return folder


CHANGES = {
    "a reworded prompt": (lambda folder: two_tasks(folder, before=REWORDED), True),
    "other questions in one task": (lambda folder: two_tasks(folder, range(SIZE, 2 * SIZE)), False),
    "a late question dropped": (lambda folder: two_tasks(folder, [*range(99), *range(100, SIZE + 1)]), False),
}
PICTURES = {
    "the same": (lambda folder: pictures(folder, range(SIZE)), True),
    "a reworded text": (lambda folder: pictures(folder, range(SIZE), "How many birds are there?"), True),
    "others": (lambda folder: pictures(folder, range(SIZE, 2 * SIZE)), False),
    "late ones moved": (lambda folder: pictures(folder, [*range(135), *range(136, SIZE + 1)]), False),
}


def pairs_by_id(a, b):
    try:
        found = compare(a, b)
    except Conflict:
        return False
    return found.pairs == a.job.spec.shards


@pytest.mark.integration
@pytest.mark.parametrize(
    ("original", "changes"),
    [(two_tasks, CHANGES), (PICTURES["the same"][0], PICTURES)],
    ids=["tasks", "pictures"],
)
def test_default_ids_pair_only_the_same_questions(cluster, client, name, tmp_path, original, changes):
    def stored(folder):
        id, spec = f"{name}-{folder.name}", folder.with_suffix(".spec")
        spec.write_text(run("pool", folder, "--print-spec")[1])
        assert run("submit", id, "--spec", spec, "--deadline-s", 600, env=cluster.env())[0] == 0
        assert run("report", folder, "--job", id, env=cluster.env())[0] == 0
        client.job(id).result(timeout=60)
        return client.evaluations([id])[0]

    first = original(tmp_path / "first")
    job, files, found = stored(first), read_files(first), {}
    for at, (change, (write_logs, _)) in enumerate(changes.items()):
        other = write_logs(tmp_path / str(at))
        sides = (job, stored(other)), (job, read_files(other)), (files, read_files(other))
        found[change] = [pairs_by_id(*pair) for pair in sides]
        if not changes[change][1]:
            assert "other questions" in run("report", other, "--job", job.job.id, env=cluster.env())[2]
    assert found == {change: [is_same] * 3 for change, (_, is_same) in changes.items()}


def described(folder):
    reports = read_paths(folder)
    return Spec(reports.shards, 60, params=params_for(reports, ()), shard_names=reports.names)


def test_evenly_spaced_marks_leave_out_no_task(tmp_path, monkeypatch):
    """Two tasks' shards alternate, so every second shard is of the same one."""
    monkeypatch.setattr(asked, "MAX_MARKS", SIZE)
    first = Asked.of_job(described(two_tasks(tmp_path / "a")))
    second = Asked.of_job(described(CHANGES["a late question dropped"][0](tmp_path / "b")))
    shards = first.keys.argsort()
    assert len(first.marks) == SIZE and are_other_questions(first, second, (shards, shards))


@pytest.mark.parametrize("tasks", ["AAAA", "eJwDAAAAAAE="])
def test_a_damaged_list_of_tasks_is_passed_over(tmp_path, tasks):
    spec = described(two_tasks(tmp_path))
    spec.params["with_added_shards"]["questions"]["tasks"] = tasks
    assert Asked.of_job(spec).tasks == ()
