"""For `make_fixture`: jobs with single rollouts and lost draws, in each state that an upgrade can meet."""

import os
import subprocess
import sys
import time

from tests.migration import stories

SPEC = {"shards": 6, "rollouts_per_shard": 4, "deadline_s": 10**7, "min_coverage": 1, "value_range": (0, 1)}
TASK_SPEC = SPEC | {"redundancy": "none", "rollout_timeout_s": 10**6}
STORIES = [f"story-{seed}" for seed in range(10)]
# A rollout's number is its shard times 4, plus its index. The worker `first` is killed while it runs those
# that stick, and `second` still runs some of them when the cluster is killed.
TASK = """
import asyncio, os, time, clippool

WHO = os.environ.get("WHO")
STICKS = {"first": (2, 7, 8, 18), "second": (7, 18)}.get(WHO, ())


def start(job, number):
    with open("starts.txt", "a") as file:
        file.write(f"{job} {number} {WHO}\\n")


@clippool.rollout
async def run(rollout):
    number = 4 * rollout.shard + rollout.index
    start(rollout.job, number)
    rollout.set_uri(f"logs/{number}/{WHO}")
    if number == 13 and WHO == "first" and not os.path.exists(f"raised-{rollout.job}"):
        open(f"raised-{rollout.job}", "w").close()
        raise RuntimeError("the sandbox did not start")
    if number in STICKS and (WHO == "first" or rollout.params["stays_open"]):
        await asyncio.sleep(10**6)
    return number % 2


def run_shard(shard):
    for index, _ in enumerate(shard.rollout_seeds):
        start(shard.job, number := 4 * shard.index + index)
        if number in STICKS:
            time.sleep(10**6)
        yield number % 2
"""
# It stalls the close of each job that it names, as lost messages would, and changes nothing that is stored.
STALL = """
import os, pathlib, sys

if any("clippool.server" in word for word in sys.orig_argv):
    from clippool.protocol.consensus.replica import Replica
    from clippool.protocol.consensus.rounds import Round
    from clippool.protocol.messages import Reject
    from clippool.protocol.reports.values import Closed

    def stage(job, value):
        is_half = job and job.entry and job.entry.id.startswith("half-") and isinstance(value, Closed)
        return job.entry.id.split("-")[1] if is_half else None

    def note(job, value):
        (written := pathlib.Path(__file__).with_name(f"by-{os.getpid()}")).write_bytes(value.body)
        written.rename(written.with_name(job.entry.id))

    def accept(self, accept, now, accept_as_usual=Replica._accept):
        how_far = stage(job := self.state.jobs.get(accept.key), accept.value)
        if how_far == "sealed" or (how_far == "accepted" and not self.name.startswith("n2")):
            if how_far == "sealed":
                note(job, accept.value)
            return Reject(accept.key, accept.step, accept.ballot, "not_now", (-1, 0, 0))
        if how_far == "accepted":
            note(job, accept.value)
        return accept_as_usual(self, accept, now)

    def on_accepted(self, sender, now, count_as_usual=Round.on_accepted):
        if self.phase.name == "ACCEPTING" and stage(self.job, self._proposal.value):
            self.answered.add(sender)
            if len(self.answered) == 3:
                note(self.job, self._proposal.value)
        else:
            count_as_usual(self, sender, now)

    Replica._accept, Round.on_accepted = accept, on_accepted
"""


def stalling_closes(folder):
    """A prefix for each node's command."""
    (folder / "stall").mkdir(exist_ok=True)
    (folder / "stall" / "sitecustomize.py").write_text(STALL)
    return ["env", f"PYTHONPATH={folder / 'stall'}"]


def until(check):
    give_up_at = time.monotonic() + 90
    while not check():
        assert time.monotonic() < give_up_at
        time.sleep(0.1)


def starts(folder):
    """Each run that began, as its job, its rollout's number and its worker."""
    lines = (folder / "starts.txt").read_text().splitlines() if (folder / "starts.txt").exists() else []
    return [(job, int(number), who) for job, number, who in map(str.split, lines)]


def hire(cluster, who):
    command = [sys.executable, "-P", "-m", "clippool", "worker", "--name", who, "--processes", "6"]
    command += ["--concurrency", "16", "--task", "drawn_task:run"]
    shards = [*command[:6], f"{who}-shards", "--processes", "6", "--task", "drawn_task:run_shard"]
    env = os.environ | cluster.env() | {"WHO": who}
    return Workers(subprocess.Popen(one, cwd=cluster.dir, env=env) for one in (command, shards))


class Workers(list):
    def kill(self):
        for worker in self:
            worker.kill()


def make(client, cluster):
    """Gives what was promised, and the workers that still run."""
    recorded = stories.recorded()
    stops = {name: len(recorded[name]["steps"]) * (2 + at % 3) // 5 for at, name in enumerate(STORIES)}
    answers = stories.play_all(
        cluster, {name: recorded[name]["steps"][:stop] for name, stop in stops.items()}
    )
    for name, stop in stops.items():
        stories.check_answers(
            {key: recorded[name][key][:stop] for key in ("steps", "answers")}, answers[name]
        )

    (cluster.dir / "drawn_task.py").write_text(TASK)
    closed = client.submit("drawn", task="drawn_task:run", params={"stays_open": False}, **TASK_SPEC)
    held = client.submit(
        "half-chosen-task", task="drawn_task:run", params={"stays_open": False}, close="hold", **TASK_SPEC
    )
    drawing = client.submit("drawing", task="drawn_task:run", params={"stays_open": True}, **TASK_SPEC)
    yielding = client.submit("yielding", task="drawn_task:run_shard", **TASK_SPEC)
    first = hire(cluster, "first")
    until(lambda: all(len(job.rollouts()) == 20 for job in (closed, held, drawing)))
    until(lambda: len(yielding.rollouts()) == 15)
    drawing.redo(shards=[5])
    until(lambda: len(drawing.rollouts()) == 20)
    first.kill()
    second = hire(cluster, "second")
    closed.result(timeout=120)
    until(lambda: [len(job.rollouts()) for job in (held, drawing, yielding)] == [24, 22, 21])

    ended = [
        job
        for name, stop in stops.items()
        for verb, job, _ in recorded[name]["steps"][:stop]
        if verb == "end"
    ]
    listed = [
        *ended,
        "drawn",
        "drawing",
        "yielding",
        "singly",
        "late-singly",
        "open-singly",
        "task",
        "open-task",
    ]
    return {
        "stops": stops,
        "bodies": {job: client.call("GET", f"/v1/jobs/{job}").body.decode() for job in [*ended, "drawn"]},
        "rollouts": {job: stories.rollouts_of(client.job(job)) for job in listed},
    }, second


def half_closed(client, cluster):
    """Jobs whose result no replica has accepted, that one has, and that all have with none knowing it."""
    jobs = [client.job("half-chosen-task")]
    for stage in "sealed", "accepted", "chosen":
        jobs.append(job := client.submit(f"half-{stage}", close="hold", **SPEC))
        for worker in range(3):
            with client.reporter(f"half-{worker}") as reporter:
                for number in range(worker, 24, 3):
                    lost = [("preempted", 2.5)] * (number % 7 == 3)
                    about = {"uri": f"logs/{number}", "seconds": 1 + number, "lost": lost}
                    reporter.report_rollout(job.id, *divmod(number, 4), number % 2, **about)
    half = {}
    for job in jobs:
        half[job.id] = {"rollouts": stories.rollouts_of(job)}
        job.close()
    for name, about in half.items():
        until((proposed := cluster.dir / "stall" / name).exists)
        about["body"] = proposed.read_text()
    time.sleep(0.5)  # for the one replica's vote to reach its disk
    return half
