"""Saves the fields of jobs of the task `quiz`, and runs the harness itself on it."""

import json
from pathlib import Path

from lm_eval.models.dummy import DummyLM
from lm_eval.tasks import TaskManager

from clippool.lm_eval import ShardFunction

manager = TaskManager(include_path=".", include_defaults=False)
WAYS = {
    "singly": {},
    "in_fours": {"documents_per_shard": 4},
    "first_half": {"limit": 6},
    "strict": {"filter_name": "strict"},
    "loose": {"filter_name": "loose"},
}
functions = {
    way: ShardFunction("quiz", lambda _: DummyLM(), task_manager=manager, **own) for way, own in WAYS.items()
}
singly, in_fours = functions["singly"], functions["in_fours"]

if __name__ == "__main__":
    import lm_eval
    from lm_eval.loggers import EvaluationTracker

    tracker = EvaluationTracker(output_path="out")
    found = lm_eval.simple_evaluate(
        "dummy", tasks=["quiz"], task_manager=manager, evaluation_tracker=tracker, bootstrap_iters=0
    )
    samples = found.pop("samples")
    tracker.save_results_aggregated(found, samples)
    tracker.save_results_samples("quiz", samples["quiz"])
    specs = {way: one.spec("dummy") for way, one in functions.items()}
    Path("specs.json").write_text(json.dumps(specs))

    # Another edition of the dataset, of the same size.
    rows = Path("quiz.jsonl").read_text()
    Path("later.jsonl").write_text(rows.replace('"q', '"other q'))
    Path("later").mkdir()
    Path("later/quiz.yaml").write_text(Path("quiz.yaml").read_text().replace("quiz.jsonl", "later.jsonl"))
    Path("later/grading.py").write_text(Path("grading.py").read_text())
    later = ShardFunction("quiz", str, task_manager=TaskManager(include_path="later", include_defaults=False))
    specs["later"] = later.spec("dummy")
    older = {
        key: one for key, one in specs["singly"]["params"].items() if key not in ("datasets", "first_filter")
    }
    singly.prepare(older)
    try:
        later.prepare(specs["singly"]["params"])
    except RuntimeError as error:
        specs["refusal"] = str(error)
    Path("specs.json").write_text(json.dumps(specs))
