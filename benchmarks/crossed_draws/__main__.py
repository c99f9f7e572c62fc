"""python -m benchmarks.crossed_draws SEED SECONDS [FAULT ...]

The faults are the methods of `Faults`, and by default all are drawn.
It needs root, iproute2 and nftables, and exits 1 on a trouble.
"""

import contextlib
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import psutil

import clippool
from benchmarks.crossed_draws import oracle, task
from clippool.node.local import LocalCluster
from clippool.simulate.chaos.sandbox import CLIENTS, Sandbox

NODES = ["n1", "n2", "n3"]
LIMIT, STALL_S = 7, 150
CLI = [sys.executable, "-m", "clippool"]


class World:
    def __init__(self, folder):
        self.folder, self.sandbox = folder, Sandbox.enter(NODES)
        self.workers, self.killed_at, self.banned_at, self.numbers = {}, {}, {}, itertools.count()
        hosts = list(self.sandbox.addresses.values())
        self.cluster = LocalCluster(folder / "cluster", reducers=1, hosts=hosts, prefix=self.sandbox.prefix)
        shutil.copy(task.__file__, folder / "draws.py")

    def say(self, *words):
        print(f"{time.monotonic():.2f}", *words, flush=True)

    def add_team(self):
        add = [*CLI, "cluster", "token", "add", self.cluster.dir, "red"]
        self.team_token = subprocess.check_output(add, text=True).strip()
        time.sleep(3)  # for every node to learn it

    def hire(self, form, kind="sound"):
        name = f"{kind}-{form}-{(number := next(self.numbers))}"
        size = ["--concurrency", "6"] if form == "single" else ["--slots", "2"]
        env = os.environ | {"WHO": name, "DRAW_LOG": str(self.folder / "draws.log")}
        if number % 3 == 0:
            env["CLIPPOOL_TOKEN"] = self.team_token
        with (self.folder / f"{name}.log").open("w") as log:
            command = [*CLI, "worker", "--task", f"draws:{form}", "--name", name, "--zone", name, *size]
            self.workers[name] = psutil.Popen(command, cwd=self.folder, env=env, stderr=log)

    def replace(self, name):
        self.hire(name.split("-")[1])
        return self.workers.pop(name)

    def kill(self, name, worker):
        with contextlib.suppress(psutil.NoSuchProcess):
            for process in [worker, *worker.children(recursive=True)]:
                process.kill()
        self.killed_at[name] = time.monotonic()


class Faults:
    """Each takes a random worker's name, a random node's, and a time for which to last."""

    def __init__(self, world):
        self._world, self._cluster = world, world.cluster

    def kill_worker(self, name, node, lasts_s):
        self._world.kill(name, self._world.replace(name))

    def preempt(self, name, node, lasts_s):
        (worker := self._world.replace(name)).terminate()
        time.sleep(lasts_s / 10)
        self._world.kill(name, worker)

    def pause_worker(self, name, node, lasts_s):
        """Its rollouts go on, as if it were cut off."""
        self._world.workers[name].suspend()
        time.sleep(lasts_s)
        self._world.workers[name].resume()

    def ban(self, name, node, lasts_s):
        with clippool.Client() as client:
            client.ban(name)
        self._world.banned_at[name] = time.monotonic()
        worker = self._world.replace(name)
        time.sleep(lasts_s / 4)
        self._world.kill(name, worker)

    def liar(self, name, node, lasts_s):
        if not any(name.startswith("liar") for name in self._world.workers):
            self._world.hire("single", "liar")

    def kill_node(self, name, node, lasts_s):
        self._cluster.kill(node)
        time.sleep(lasts_s)
        self._cluster.start(node)
        self._cluster.wait_healthy()

    def kill_both(self, *given):
        self.kill_worker(*given)
        self.kill_node(*given)

    def pause_node(self, name, node, lasts_s):
        self._cluster.pause(node)
        time.sleep(lasts_s)
        self._cluster.resume(node)

    def cut_node(self, name, node, lasts_s, also=()):
        sandbox, others = self._world.sandbox, [*(set(NODES) - {node}), *also]
        sandbox.drop([node], others)
        sandbox.drop(others, [node])
        time.sleep(lasts_s)
        sandbox.heal()

    def isolate_node(self, *given):
        self.cut_node(*given, also=[CLIENTS])

    def backup(self, name, node, lasts_s):
        file = self._world.folder / f"{time.monotonic()}.db"
        subprocess.run([*CLI, "cluster", "backup", self._cluster.dir, file], check=True)


def draw_spec(random, form):
    shards = random.choice([4, 10, 20] if form == "single" else [3, 6])
    spec = {
        "task": f"draws:{form}",
        "shards": shards,
        "rollouts_per_shard": random.choice([1, 3, 5]),
        "deadline_s": 3600,
        "min_coverage": 1,
        "max_attempts": 20,
        "redundancy": random.choice(["none", "none", "hedge", "hedge", "replicate:2", "parity:2+1"]),
        "params": (params := {"errors": random.choice([0, 0, 0.03]), "metrics": random.random() < 0.3}),
    }
    if params["metrics"]:
        spec["metrics"] = {"pass": {"value_range": (0, 1)}, "cost": {"value_range": (0, 1)}}
    else:
        spec["value_range"] = 0, 1
    extras = [{"groups": {"a": range(2), "b": range(2, shards)}}, {"close": "hold"}]
    zero = dict.fromkeys(spec["metrics"], 0) if params["metrics"] else 0
    extras += [{"limits": ["model"]}, {"max_running": 3}, {"seeded": True}, {"score_on_error": zero}]
    extras += [{"rollout_timeout_s": 1.4} | random.choice([{}, {"score_on_timeout": zero}])]
    for extra in extras:
        spec |= extra if random.random() < 0.25 else {}
    if spec.get("seeded"):
        params["seeded"] = True
        spec.pop("rollout_timeout_s", None)
    if (
        shards == 20
        and not {"groups", "close", "limits", "max_running"} & spec.keys()
        and random.random() < 0.5
    ):
        spec |= {"shards": 200, "rollouts_per_shard": 2, "redundancy": "hedge", "stop": {"half_width": 0.25}}
    return spec


def watch(job, story, until):
    """Notes what is saved, until the job has closed or has that coverage. Returns whether it is open."""
    give_up_at = time.monotonic() + STALL_S
    while (asked_at := time.monotonic()) < give_up_at:
        if not (progress := job.status().progress):
            return False
        story.open_at = asked_at
        with contextlib.suppress(clippool.ClippoolError):  # a node of 0.9 has no such call
            for one in job.rollouts():
                if not one.averaged:
                    key = one.shard, one.rollout, oracle.first_metric(one.scores), one.worker
                    story.seen.setdefault(key, time.monotonic())
        if progress.coverage >= until:
            return True
        if progress.coverage == 1 and story.spec.get("close") == "hold":
            job.close()
        time.sleep(0.3)
    raise TimeoutError(f"it stalled: {progress}")


def tell_story(world, client, story, id, random):
    def submit(id, **changes):
        story.ids.append(id)
        return client.submit(id, **story.spec | changes)

    job = submit(id)
    if story.act in ("resume", "redo") and watch(job, story, random.uniform(0, 0.7)):
        if story.act == "resume":
            job.cancel()
            job = submit(f"{id}-heir", from_job=id)
        elif story.seen:
            with contextlib.suppress(clippool.Conflict):
                job.redo(workers=[worker := random.choice(list(story.seen))[3]])
                story.redone.add(worker)
        world.say(story.act, id, *story.redone)
    watch(job, story, 2)
    if story.act == "add" and "stop" not in story.spec:
        job = submit(f"{id}-more", from_job=id, rollouts_per_shard=story.spec["rollouts_per_shard"] + 2)
        watch(job, story, 2)
    story.result, story.reports = job.status().result, list(job.reports())


def lane(world, name, form, ended):
    random, stories, troubles = Random(name), [], []
    with clippool.Client(token=world.team_token if random.random() < 0.5 else None, timeout=90) as client:
        while not ended.is_set():
            act = random.choice(["run", "resume", "redo", "add"])
            stories.append(story := oracle.Story(draw_spec(random, form), act))
            try:
                tell_story(world, client, story, f"{name}-{len(stories)}", random)
            except (clippool.ClippoolError, TimeoutError) as error:
                troubles.append((story, repr(error)))
    return stories, troubles


def strike(world, random, names, seconds):
    end_at = time.monotonic() + seconds
    while time.monotonic() < end_at:
        time.sleep(random.uniform(1, 5))
        if names:
            given = random.choice(sorted(world.workers)), random.choice(NODES), random.choice([1, 3, 8])
            world.say(name := random.choice(names), *given)
            getattr(Faults(world), name)(*given)


def set_limit():
    with clippool.Client(timeout=90) as client:
        client.set_limit("model", LIMIT)


def run(world, seed, seconds, names):
    random, ended = Random(seed), threading.Event()
    world.add_team()
    for form in ["single"] * 4 + ["generator"] * 3 + ["listed"] * 2:
        world.hire(form)
    set_limit()
    forms = ["single"] * 3 + ["generator", "generator", "listed"]
    with ThreadPoolExecutor(len(forms)) as pool:
        lanes = [
            pool.submit(lane, world, f"{form}-{seed}-{at}", form, ended) for at, form in enumerate(forms)
        ]
        try:
            strike(world, random, names, seconds)
        finally:
            ended.set()
    with clippool.Client() as client:  # this job outlasts the 5 s for which a closed one counts
        spec = {"shards": 200, "rollouts_per_shard": 1, "deadline_s": 600, "params": {}, "limits": ["model"]}
        client.submit("last", task="draws:single", **spec).result(STALL_S)
    return [[each for one in lanes for each in one.result()[part]] for part in (0, 1)]


def judge(world, stories, troubles):
    log, tally = oracle.read_log(world.folder / "draws.log", world.killed_at), Counter()
    for story in stories:
        if story.result:
            troubles += [(story, each) for each in oracle.troubles_of(story, log, world.banned_at, tally)]
        for id in story.ids if "max_running" in story.spec else ():
            most, at = oracle.most_at_once([draw for draw in log if draw.job == id])
            if most > story.spec["max_running"]:
                troubles.append((story, f"{most} ran at {at}"))
    firsts = {
        story.ids[0]: f"{story.ids} {story.act} {story.spec}: {words}" for story, words in troubles[::-1]
    }
    lines = list(firsts.values())
    limited = {"last", *(id for story in stories if "limits" in story.spec for id in story.ids)}
    for ids in limited, {"last"}:
        most, at = oracle.most_at_once([draw for draw in log if draw.job in ids])
        if most != LIMIT:
            lines.append(f"at most {most} of {len(ids)} jobs' draws ran under a limit of {LIMIT}, at {at}")
    lines += [f"{name} exited" for name, worker in world.workers.items() if worker.poll() is not None]
    lines += [f"{node} raised" for node in NODES if "Traceback" in world.cluster.log_path(node).read_text()]
    for line in lines:
        print("TROUBLE", line)
    print(f"{len(stories)} stories, {len(log)} draws, {dict(tally)}, {len(lines)} troubles")
    return bool(lines)


def main(seed, seconds, *names):
    names = list(names or (name for name in vars(Faults) if not name.startswith("_")))
    world = World(Path(tempfile.mkdtemp(prefix=f"draws-{seed}-")))
    with world.cluster:
        os.environ |= world.cluster.env()
        try:
            found = run(world, int(seed), float(seconds), names)
            is_troubled = judge(world, *found)
        finally:
            for name, worker in world.workers.items():
                world.kill(name, worker)
    shutil.rmtree(world.cluster.dir / "data" if is_troubled else world.folder)
    sys.exit(f"the logs are in {world.folder}" if is_troubled else 0)


if __name__ == "__main__":
    main(*sys.argv[1:])
