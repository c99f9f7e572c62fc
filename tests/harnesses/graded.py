"""Saves the spec of a task of lm-eval with four documents a shard."""

import json
from pathlib import Path

from lm_eval.tasks import TaskManager

from clippool.lm_eval import ShardFunction

if __name__ == "__main__":
    manager = TaskManager(include_path=".", include_defaults=False)
    function = ShardFunction("graded", str, task_manager=manager, documents_per_shard=4)
    Path("spec.json").write_text(json.dumps(function.spec("m")))
