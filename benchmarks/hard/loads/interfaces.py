"""Times each way to use a job, on a small one and on a large one, beside a load and small jobs.

The jobs have named shards, groups, several metrics and `uri`s. `--only` is a pattern for the calls' names.
"""

import json
import re
import subprocess
import time
import urllib.request
from functools import partial

from benchmarks.hard.rig import Rig, now
from clippool.node.parent_death import CLIPPOOL

TINY = "--shards 200 --queued 2 --workers 2 --only 'large: (status|from_job)|backup' --base-s 0.1"
SMALL_SHARDS, EACH, GROUPS, METRICS = 100, 10, 20, ("pass", "cost", "steps")


def _spec(shards):
    size = shards // GROUPS
    return {
        "value_range": None,
        "metrics": {name: {"value_range": (0, 1)} for name in METRICS},
        "shard_names": [f"suite/task-{shard}" for shard in range(shards)],
        "groups": {f"g{at}": [(at * size, at * size + size - 1)] for at in range(GROUPS)},
        "labels": {"shards": str(shards)},
    }


def _get(rig, path):
    request = urllib.request.Request(
        rig.cluster.urls[0] + path, headers={"Authorization": f"Bearer {rig.cluster.token}"}
    )
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request) as answer:
        return answer.read()


def _command(*words):
    subprocess.run([*CLIPPOOL, *map(str, words)], check=True, stdout=subprocess.DEVNULL)


def _calls_on(rig, size, shards):
    """`SIZE-a` and `SIZE-b` are final. `SIZE-open` has all of its scores, and is held."""
    client, (a, b, held) = rig.client, (f"{size}-{end}" for end in ("a", "b", "open"))

    def resume(job_id, each):
        client.submit(job_id, from_job=a, rollouts_per_shard=each)
        rig.result(job_id, shards, each)

    def export(job_id):
        if len(client.job(job_id).rollouts()) != shards * EACH:
            raise SystemExit(f"job {job_id} lacks some rollouts")

    return {
        "submit": partial(rig.submit, f"{size}-idle", shards, EACH, "run_nowhere", _spec(shards)),
        "status, open": client.job(held).status,
        "status, open, by HTTP": lambda: json.loads(_get(rig, f"/v1/jobs/{held}")),
        "status, open, by command": partial(_command, "status", held),
        "peek": client.job(held).peek,
        "explain, open": partial(client.job(held).explain, f"suite/task-{shards - 1}"),
        "rollouts, open": partial(export, held),
        "wanted rollouts": client.job(held).wanted_rollouts,
        "label": partial(client.job(held).label, {"seen": "yes"}),
        "extend": partial(client.job(held).extend, deadline_s=100_000),
        "result": partial(rig.result, a, shards, EACH),
        "result, by command": partial(_command, "result", a),
        "explain, final": partial(client.job(a).explain, shards - 1),
        "logs": partial(client.job(a).logs, shards - 1),
        "reports": client.job(a).reports,
        "rollouts, final": partial(export, a),
        "rollouts, a page by HTTP": partial(_get, rig, f"/v1/jobs/{a}/rollouts?start={shards * EACH // 2}"),
        "rollouts, by command": partial(_command, "rollouts", a),
        "verify, by command": partial(_command, "verify", a),
        "compare": partial(client.compare, a, b),
        "regressed": partial(client.regressed, a, b),
        "figures": partial(client.figures, a, "pass@3", "p90(seconds)"),
        "rank": partial(client.rank, [a, b]),
        "from_job, with nothing to run": partial(resume, f"{size}-same", EACH),
        "from_job, with a tenth more": partial(resume, f"{size}-more", EACH + EACH // 10),
        "redo of a shard": partial(client.job(held).redo, [0]),
        "cancel": client.job(held).cancel,
        "delete": client.job(b).delete,
    }


def _calls_on_all(rig):
    client, backup = rig.client, rig.folder / "backup"
    return {
        "jobs": client.jobs,
        "jobs, by label": partial(client.jobs, labels={"shards": str(SMALL_SHARDS)}),
        "jobs, by command": partial(_command, "jobs"),
        "workers": client.workers,
        "workers, by command": partial(_command, "workers"),
        "cluster": client.cluster,
        "metrics, by HTTP": partial(_get, rig, "/metrics"),
        "backup to a file": partial(_command, "cluster", "backup", rig.cluster.dir, backup),
    }


def run(shards=50_000, queued=2000, workers=200, slots=64, seconds=16.0, only="", base_s=5.0):
    with Rig() as rig:
        rig.start_small_jobs(0.1)
        rig.fleet(workers, slots)
        rig.fleet(20, 256, ["run_quick"], name="quick")
        rig.wait_for_workers(workers, "run")
        calls = {}
        for size, count in ("small", SMALL_SHARDS), ("large", shards):
            for end, close in ("open", {"close": "hold"}), ("a", {}), ("b", {}):
                rig.submit(f"{size}-{end}", count, EACH, "run_quick", _spec(count) | close, s=0.02, uri=100)
            for end in "ab":
                rig.result(f"{size}-{end}", count, EACH)
            calls |= {f"{size}: {name}": call for name, call in _calls_on(rig, size, count).items()}
        for number in range(queued):
            rig.submit(f"queued{number}", 100, 5, s=seconds, spread=0.5)
        base = rig.span()
        time.sleep(base_s)
        print("Beside them:", base.stop())
        print(f"{'':42}{'Seconds':>9}{'Node CPU':>12}{'Slowest small job':>19}")
        for name, call in (calls | _calls_on_all(rig)).items():
            if re.search(only, name):
                span = rig.span()
                call()
                span.stop()
                cpu_s = max(span.cpu_s - base.cpu_s / base.seconds * span.seconds, 0)
                slowest_s = max(rig.small_jobs_s(span.began - 0.1, now()), default=0)
                print(f"{name:42}{span.seconds:9.3f}{cpu_s:12.1f}{slowest_s:19.2f}", flush=True)
