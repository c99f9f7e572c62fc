"""Records a release's answers to random stories. Run it with that release's Python:

    python -m tests.migration.make_answers OUT.json.xz

It plays them on two clusters, and fails unless both give the same answers.
"""

import json
import logging
import lzma
import random
import sys
from pathlib import Path
from tempfile import TemporaryDirectory

from clippool.node.local import LocalCluster
from tests.migration.stories import play_all

STORIES = 48
CAUSES = "preempted", "preempted", "slow_worker", "error", "crashed", "timeout", "retried"
METRICS = {"pass": {"value_range": [0, 1]}, "cost": {}, "steps": {"value_range": [0, 50]}}


class Story:
    """A job gets reports and ends. It gets late reports, and up to two more jobs carry it on."""

    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        self.name, self.steps = f"story-{seed}", []
        self.shards, self.size = rng.choice([3, 8, 20, 45]), rng.choice([1, 2, 4, 7])
        self.workers = [f"{self.name}-w{number}" for number in range(rng.choice([1, 3, 8]))]
        self.metrics = list(METRICS)[: rng.choice([0, 0, 2, 3])]
        self.is_graded, self.has_seconds = rng.random() < 0.4, rng.random() < 0.7
        self.whole_share, self.trouble = rng.choice([0, 0, 0.3, 0.8]), rng.choice([0.03, 0.1, 0.3])
        self.size_field = rng.choice(["rollouts_per_shard"] * 4 + ["max_rollouts_per_shard"])
        spec = self.first_spec()
        for number in range(rng.choice([1, 2, 2, 3])):
            self.job, self.generation = f"{self.name}-{number}", 0
            if number:
                self.size += rng.choice([0, 0, 2]) if self.size_field == "rollouts_per_shard" else 0
                spec = {"from_job": f"{self.name}-{number - 1}", self.size_field: self.size}
                if len(self.workers) > 1 and self.shards > 8 and rng.random() < 0.4:
                    spec["without_workers"] = [self.last_filler]
            self.add("submit", close="hold", **spec)
            self.fill(rng.choice([0.5, 0.9, 1, 1]))
            self.add("end")
            for _ in range(rng.randrange(4)):
                self.disturb(may_redo=False)

    def add(self, verb, **arguments):
        self.steps.append([verb, self.job, arguments])

    def send(self, method, calls):
        self.add("send", worker=self.rng.choice(self.workers), method=method, calls=calls)

    def first_spec(self):
        rng, shards = self.rng, self.shards
        spec = {"shards": shards, self.size_field: self.size, "deadline_s": 10**7, "seed": 1}
        spec |= {"min_coverage": 0.4, "seeded": rng.random() < 0.1, "own_scores": rng.random() < 0.2}
        if self.metrics:
            spec["metrics"] = {name: METRICS[name] for name in self.metrics}
        elif rng.random() < 0.8:
            spec["value_range"] = [0, 1]
        if shards > 3 and rng.random() < 0.5:
            spec["groups"] = {"even": list(range(0, shards, 2)), "odd": list(range(1, shards, 2))}
            spec["equal_groups"] = rng.random() < 0.3
        if rng.random() < 0.3:
            spec["shard_names"] = [f"task-{shard}" for shard in range(shards)]
        return spec

    def fill(self, share):
        """Sends about that share of the job. Rollouts come in no order, so workers share shards."""
        rng = self.rng
        whole = [shard for shard in range(self.shards) if rng.random() < self.whole_share * share]
        singles = [pair for pair in self.pairs() if pair[0] not in whole and rng.random() < share]
        rng.shuffle(singles)
        rounds = rng.randrange(3, 8)
        for at in range(rounds):
            self.send_singles(singles[at::rounds])
            self.send_whole(whole[at::rounds])
            self.last_filler = self.steps[-1][2].get("worker")
            for _ in range(rng.randrange(3)):
                self.disturb(may_redo=True)
            if at in (1, rounds - 1):
                self.add("read")

    def disturb(self, may_redo):
        rng = self.rng
        shards = rng.sample(range(self.shards), 1 + self.shards // 10)
        sent = [step for step in self.steps if step[0] == "send" and step[1] == self.job]
        match rng.randrange(7 if may_redo else 5):
            case 0 | 1:  # rivals of what is there
                self.send_singles(rng.sample(self.pairs(), 1 + self.shards * self.size // 8))
            case 2 if self.whole_share:
                self.send_whole(shards)
            case 3:
                self.send("fail", [{"shard": shard, "error": "out of memory"} for shard in shards])
            case 4 if sent:  # a repeat
                self.steps.append(rng.choice(sent))
            case 5:
                self.add("redo", shards=shards)
                self.generation += 1
                self.send_singles([pair for pair in self.pairs() if pair[0] in shards and rng.random() < 0.9])
            case 6 if sent and len(self.workers) > 1:
                self.add("redo", workers=[rng.choice(sent)[2]["worker"]])
                self.generation += 1
                self.send_singles([pair for pair in self.pairs() if rng.random() < 0.6])

    def pairs(self):
        return [divmod(number, self.size) for number in range(self.shards * self.size)]

    def is_troubled(self):
        return self.rng.random() < self.trouble

    def scores(self, shard):
        rng = self.rng
        if self.is_troubled() and rng.random() < 0.4:
            return None
        first = round(rng.random(), 3) if self.is_graded else int(rng.random() < 0.2 + shard % 5 / 7)
        scores = {"pass": first, "cost": round(rng.lognormvariate(0, 1), 4), "steps": rng.randrange(50)}
        if not self.metrics:
            return first
        return {
            name: None if name != "pass" and self.is_troubled() else scores[name] for name in self.metrics
        }

    def seconds(self):
        return round(self.rng.lognormvariate(3, 1), 2)

    def lost(self):
        return [self.rng.choice(CAUSES), self.rng.choice([0, self.seconds(), self.seconds()])]

    def about_run(self):
        is_stale = self.generation and self.is_troubled()
        attempt = self.rng.randrange(1, 3) if self.is_troubled() else 0
        return {"attempt": attempt, "generation": self.generation - bool(is_stale)}

    def send_singles(self, pairs):
        rng, calls = self.rng, []
        for shard, rollout in pairs:
            call = {"shard": shard, "rollout": rollout, "scores": self.scores(shard), **self.about_run()}
            if rng.random() < 0.8:
                call["uri"] = f"s3://lögs/{self.job}/{shard}/{rollout}/{len(self.steps)}"
            if self.has_seconds and not (self.trouble > 0.2 and self.is_troubled()):
                call["seconds"] = self.seconds()
            if self.is_troubled():
                call["lost"] = [self.lost() for _ in range(rng.randrange(3))]
            calls.append(call)
        if calls:
            self.send("report_rollout", calls)

    def send_whole(self, shards):
        rng, calls = self.rng, []
        is_summary = not self.metrics and rng.random() < 0.3
        for shard in shards:
            size = rng.randint(1, self.size) if self.is_troubled() else self.size
            call = {"shard": shard, **self.about_run()}
            if is_summary:
                call |= {"estimate": round(rng.random(), 3), "precision": rng.randint(4, 40), "n": size}
            else:
                call["scores"] = [self.scores(shard) for _ in range(size)]
                if not any(one is not None for one in call["scores"]):
                    continue
                if self.has_seconds:
                    call["seconds"] = [self.seconds() for _ in range(size)]
            if self.is_troubled():
                call["lost"] = [[rng.randrange(-1, size), *self.lost()] for _ in range(rng.randrange(3))]
            if self.is_troubled():
                call["others"] = [rng.choice(self.workers)]
            calls.append(call)
        if calls:
            self.send("report" if is_summary else "report_scores", calls)


def answers_to(stories):
    with TemporaryDirectory() as folder, LocalCluster(folder, reducers=1) as cluster:
        return play_all(cluster, stories)


def main(out):
    logging.disable()  # reporters log each late or conflicting report
    stories = json.loads(json.dumps({one.name: one.steps for one in map(Story, range(STORIES))}))
    answers, again = answers_to(stories), answers_to(stories)
    for name, steps in stories.items():
        for step, first, second in zip(steps, answers[name], again[name], strict=True):
            assert first == second, f"{step}\n{first}\n{second}"
    recorded = {name: {"steps": steps, "answers": answers[name]} for name, steps in stories.items()}
    Path(out).write_bytes(lzma.compress(json.dumps(recorded).encode()))


if __name__ == "__main__":
    main(sys.argv[1])
