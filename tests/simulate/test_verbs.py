"""`clippool simulate` and `clippool demo`, as a user runs them."""

import json
import os
import subprocess
import sys
import time

import pytest

pytestmark = pytest.mark.integration

SMALL = ["--jobs", "6", "--shards", "200", "--workers", "100", "--processes", "1", "--json"]


def start(*args, cluster=None):
    env = {name: value for name, value in os.environ.items() if not name.startswith("CLIPPOOL_")}
    command = [sys.executable, "-m", "clippool", *args]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    return subprocess.Popen(command, env=env | (cluster.env() if cluster else {}), **pipes)


def output_of(process):
    out, err = process.communicate()
    assert process.returncode == 0, out + err
    return json.loads(out)


@pytest.mark.parametrize(
    ("args", "jobs"),
    [
        (["burst", "--seed", "10", "--rounds", "2"], 12),
        (["staggered", "--seed", "20", "--slow-share", "0", "--transport", "json", "--duration", "1"], 20),
        (["skewed", "--seed", "30", "--slow-share", "0", "--map-s", "0.5", "--close", "inferred"], 6),
        (["staggered", "--seed", "40", "--map-s", "0.5", "--close", "expect"], 6),
    ],
)
def test_a_workload_passes_its_gates(cluster, args, jobs):
    summary = output_of(start("simulate", *args, *SMALL, "--per-job", cluster=cluster))
    assert summary["valid"]
    assert summary["jobs"] == len(summary["per_job"]) == jobs
    assert summary["latency"]["max_s"] == max(job["latency_s"] for job in summary["per_job"])


def test_a_surge_and_a_search_print_their_figures(cluster):
    small = ["--shards", "100", "--workers", "10", "--processes", "1", "--json"]
    surging = ["--seed", "50", "--capacity", "2", "--surge-s", "2", "--calm-s", "1"]
    searching = ["--seed", "60", "--rate", "3", "--most", "3", "--within", "9", "--hold-s", "1"]
    surge = start("simulate", "surge", *surging, *small, cluster=cluster)
    search = start("simulate", "capacity", *searching, *small, cluster=cluster)
    assert output_of(surge)["surge"]["offered_per_s"] == 4
    first = output_of(search)["holds"][0]
    assert (first["rate"], first["jobs"], first["valid"]) == (3, 3, True)


def test_parts_share_a_run_by_arguments_alone(cluster, tmp_path):
    common = ["simulate", "burst", *SMALL, "--teams", "2", "--seed", "5", "--start-at", str(time.time() + 8)]
    parts = [start(*common, "--part", f"{part}/2", cluster=cluster) for part in range(2)]
    first, second = map(output_of, parts)
    assert first["closed_by"] == {"all_shards": 6}
    assert first["valid"]
    assert first["workers_here"] == second["workers_here"] == 50
    assert "latency" not in second

    files = [tmp_path / "second.json", tmp_path / "first.json"]
    for file, summary in zip(files, (second, first), strict=True):
        file.write_text(json.dumps(summary))
    whole = output_of(start("simulate", "combine", *files, "--json"))
    assert (whole["valid"], whole["workers_here"], whole["latency"]) == (True, 100, first["latency"])
    assert whole["reports"] == first["reports"] + second["reports"]
    assert "latest part" in start("simulate", "combine", *files).communicate()[0]


@pytest.mark.parametrize(
    ("args", "cause"),
    [
        (["burst", "--part", "2/2"], "--part must be I/N"),
        (["burst", "--part", "1/2"], "same --seed and --start-at"),
        (["trials", "--only", "meteor"], "there is no trial 'meteor'"),
        (["check", "nowhere"], "has no records"),
        (["chaos", "--fault", "meteor"], "there is no fault 'meteor'"),
    ],
)
def test_bad_options_name_the_cause(args, cause):
    process = start("simulate", *args)
    assert cause in process.communicate()[1]
    assert process.returncode == 1


def test_chaos_leaves_a_folder_that_holds_anything_alone(tmp_path):
    (tmp_path / "mine").write_text("precious")
    process = start("simulate", "chaos", "--faults", "1", "--keep", str(tmp_path))
    assert "is not empty" in process.communicate()[1]
    assert [path.name for path in tmp_path.iterdir()] == ["mine"]


def test_the_demo_lands_near_the_truth_where_the_naive_pool_does_not():
    *final, broken = output_of(start("demo", "--seed", "1", "--json"))
    assert len(final) == 3
    for one in final:
        result = one["job"]["result"]
        assert abs(result["estimate"] - one["truth"]) < 4 * result["stderr"]
    assert max(abs(one["naive"] - one["truth"]) for one in final) > 0.2
    assert (broken["job"]["status"], broken["job"]["result"]["estimate"]) == ("incomplete", None)
