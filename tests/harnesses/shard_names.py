"""Saves three specs of a task of lm-eval, its groups' weights, and what its shards ask."""

import json
from pathlib import Path

from lm_eval.models.dummy import DummyLM
from lm_eval.tasks import TaskManager

from clippool import Shard
from clippool.lm_eval import ShardFunction


class Noting(DummyLM):
    def generate_until(self, requests, disable_tqdm=False):
        asked.extend(one.args[0] for one in requests)
        return ["lol"] * len(requests)


if __name__ == "__main__":
    manager = TaskManager(include_path=".", include_defaults=False)
    ways = {}, {"documents_per_shard": 4}, {"documents_per_shard": 4, "limit": 8}
    specs = [ShardFunction("easy", str, task_manager=manager, **way).spec("m") for way in ways]
    Path("specs.json").write_text(json.dumps(specs))
    equal = [
        ShardFunction(name, str, task_manager=manager).spec("m").get("equal_groups")
        for name in ("by_size_True", "by_size_False")
    ]
    Path("equal.json").write_text(json.dumps(equal))
    asked = []
    for shard in range(3):  # each on a worker of its own
        function = ShardFunction("easy", lambda _: Noting(), task_manager=manager, documents_per_shard=4)
        function(Shard("job", shard, 0, function.spec("m")["params"], ()))
    Path("asked.json").write_text(json.dumps(asked))
