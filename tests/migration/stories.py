"""Plays a story through the SDK, and gives what a user would see. Any release from 0.15 on can run it.

A story is a list of steps, each `[verb, job, arguments]`. Every step is saved before the next begins, so the
answers depend on nothing but the story.
"""

import json
import lzma
import math
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import msgspec

import clippool

RECORDED = Path(__file__).parents[1] / "fixtures" / "answers-0.15.json.xz"
PATIENCE_S = 90
# These are times and ids, or say which release made a result.
UNLIKE = {"closed_at", "duration_s", "estimator_version", "task_versions", "errors"}
# In 0.15, a redone worker's rollout that came last in one job came first in its `from_job`. That changes the
# answers of these stories at these steps.
MENDED = {
    "story-8": {23, 34, 35, 47, 51, 52},
    "story-9": {38, 48, 49, 57, 58, 60, 73, 74},
    "story-39": {16, 22, 23},
}


def recorded():
    """Each story's `steps`, and the `answers` that release 0.15 gave to them."""
    return json.loads(lzma.decompress(RECORDED.read_bytes()))


def plain(value):
    return json.loads(msgspec.json.encode(value))


def rollouts_of(job):
    table = job.rollouts()
    lost = {f"{shard}/{rollout}": draws for (shard, rollout), draws in table.lost.items() if draws}
    return plain({"columns": table.to_dict(), "lost": lost})


def _get(job_id, client, path=""):
    return json.loads(client.call("GET", f"/v1/jobs/{job_id}{path}").body)


def _submit(client, job_id, **spec):
    client.submit(job_id, **spec)


def _send(client, job_id, worker, method, calls):
    refused = []
    try:
        with client.reporter(worker, spool=False) as reporter:
            for call in calls:
                if method in ("report", "report_scores") and call.get("lost"):
                    call = call | {"lost": [clippool.LostDraw(*one) for one in call["lost"]]}
                getattr(reporter, method)(job_id, **call)
    except clippool.Undelivered as error:
        if error.unsent:
            raise
        refused = sorted(map(str, error.refused))
    return {"saved": reporter.saved, "late": len(reporter.late), "refused": refused}


def _redo(client, job_id, **which):
    return client.job(job_id).redo(**which)


def _read(client, job_id):
    job, progress = client.job(job_id), _get(job_id, client)["progress"]
    shown = "coverage rollout_coverage metric_coverage missing partial short void ever_failed generation"
    return {
        "progress": {name: progress.get(name) for name in shown.split()},
        "wanted": list(job.wanted_rollouts()),
        "rollouts": rollouts_of(job),
    }


def _end(client, job_id):
    """Closes a job that has its coverage, and cancels any other."""
    job, running = client.job(job_id), _get(job_id, client)
    progress = running["progress"]
    shares = progress["coverage"], progress["rollout_coverage"], *progress.get("metric_coverage", {}).values()
    if min(shares) > running["spec"]["min_coverage"] + 0.01:
        job.close()
    else:
        job.cancel()
    job.wait(PATIENCE_S)
    closed = _get(job_id, client)
    assert "result" in closed, closed["progress"]
    return {
        "status": closed["status"],
        "result": {name: value for name, value in closed["result"].items() if name not in UNLIKE},
        "reports": _get(job_id, client, "/reports")["reports"],
        "rollouts": rollouts_of(job),
    }


VERBS = {"submit": _submit, "send": _send, "redo": _redo, "read": _read, "end": _end}


def play(cluster, steps):
    """An answer for each step."""
    answers = []
    for verb, job_id, arguments in steps:
        # A client raises the attempts of shards whose failures it has sent, so each step has its own.
        with clippool.Client(cluster.urls, cluster.token, timeout=PATIENCE_S) as client:
            try:
                answers.append(plain(VERBS[verb](client, job_id, **arguments)))
            except (clippool.Invalid, clippool.Conflict) as error:
                if verb == "submit":
                    raise
                answers.append({"error": type(error).__name__})
    return answers


def play_all(cluster, stories):
    with ThreadPoolExecutor(8) as pool:
        return dict(zip(stories, pool.map(lambda steps: play(cluster, steps), stories.values()), strict=True))


def differences(now, then, path=""):
    """Numbers may differ in their last digits, since the answers were recorded on another processor."""
    if isinstance(now, dict) and isinstance(then, dict):
        for key in sorted(now.keys() | then.keys()):
            yield from differences(now.get(key, "absent"), then.get(key, "absent"), f"{path}.{key}")
    elif isinstance(now, list) and isinstance(then, list) and len(now) == len(then):
        for at, pair in enumerate(zip(now, then, strict=True)):
            yield from differences(*pair, f"{path}[{at}]")
    elif now != then and not (
        isinstance(now, float) and isinstance(then, float) and math.isclose(now, then, abs_tol=1e-12)
    ):
        yield f"{path} is {now!r:.200}, and was {then!r:.200}"


def check_answers(story, answers, start=0):
    """`answers` are those to the story's steps from `start` on."""
    steps = enumerate(zip(story["steps"][start:], answers, story["answers"][start:], strict=True), start)
    for at, ((verb, job_id, _), now, then) in steps:
        found = list(differences(now, then))
        if at in MENDED.get(job_id.rpartition("-")[0], ()):
            assert found, f"step {at} of {job_id} has 0.15's wrong answer"
            continue
        assert not found, "\n".join([f"step {at}, {verb} of {job_id}:", *found[:10]])
