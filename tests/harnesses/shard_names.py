"""Saves the shards' names for three ways to split one task of lm-evaluation-harness."""

import json
from pathlib import Path

from lm_eval.tasks import TaskManager

from clippool.lm_eval import ShardFunction

if __name__ == "__main__":
    manager = TaskManager(include_path=".", include_defaults=False)
    ways = {}, {"documents_per_shard": 4}, {"documents_per_shard": 4, "limit": 8}
    names = [ShardFunction("easy", str, task_manager=manager, **way).spec("m")["shard_names"] for way in ways]
    Path("names.json").write_text(json.dumps(names))
