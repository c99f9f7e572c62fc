"""Combining parts finds a saved report that any one of them lost."""

import math

import numpy as np
import pytest

from clippool.model.codec import to_json
from clippool.model.errors import Invalid
from clippool.model.shardset import ShardSet
from clippool.simulate import gates
from clippool.simulate.generator import Handed
from clippool.simulate.parts import Record, combine
from clippool.simulate.run import Placement
from clippool.simulate.schedule import rows_of, sends_of
from clippool.simulate.workload import rounds_of

LOAD = rounds_of("staggered", 7, jobs=6, shards=50, workers=2, duplicate_share=0, crash_share=0)[0]
SEND = sends_of(LOAD, np.array([4]), np.array([1]))[:1]  # one of part 2's


def files_of(folder, **last_part):
    """Three parts of a run whose results lack only SEND."""
    audits = [gates.Audit(None, job=4, missing=ShardSet([[int(SEND["shard"][0])] * 2]))]
    for part in range(3):
        workers = np.array(Placement(part=part, parts=3).workers(LOAD), int).ravel()
        handed = Handed.nothing()._replace(workers=workers, **(last_part if part == 2 else {}))
        handed.lateness[100 * part] = 1
        summary = {"workload": LOAD, "reports": 1, "not_saved": {}, "load_cpu_s": 1, "load_processes": 1}
        summary |= {"lateness": handed.lateness_percentiles(), "valid": True}
        summary["record"] = Record.of(part, 3, 1e9, LOAD, handed, [] if part else audits)
        if not part:
            summary |= {"gates": gates.judge(audits, 1, 3), "latency": {"max_s": math.inf}}
        (folder / f"{part}.json").write_bytes(to_json(summary))
    return sorted(folder.iterdir())


def test_a_saved_report_that_is_missing_fails(tmp_path):
    whole = combine(files_of(tmp_path))
    assert not whole["valid"]
    assert [gate.detail[:7] for gate in whole["gates"] if not gate.passed] == ["1 saved"]


@pytest.mark.parametrize(
    "excuse",
    [{"refused": rows_of(LOAD, SEND)}, {"until_s": SEND["ready_s"][0] - 1e-3}, {"until_s": -math.inf}],
    ids=["refused", "not yet sent", "nothing sent"],
)
def test_a_report_that_was_not_saved_may_be_missing(tmp_path, excuse):
    assert combine(files_of(tmp_path, **excuse))["valid"]


def test_the_latest_part_is_named_and_a_lost_job_stays_infinite(tmp_path):
    whole = combine(files_of(tmp_path))
    assert whole["latest_part"]["part"] == 2
    assert (
        whole["lateness"]["p50_s"] < whole["lateness"]["max_s"] == whole["latest_part"]["lateness"]["max_s"]
    )
    assert whole["latency"] == {"max_s": math.inf}


def test_only_the_whole_of_one_run_is_taken(tmp_path):
    files = files_of(tmp_path)
    with pytest.raises(Invalid, match="2 for part 1, 0 for part 2"):
        combine([*files[:2], files[1]])
    files[2].write_text(files[2].read_text().replace('"seed":7', '"seed":8'))
    with pytest.raises(Invalid, match="parts 0 and 2 are from different runs"):
        combine(files)
    files[2].write_text("")
    with pytest.raises(Invalid, match=r"2\.json is not the --json output"):
        combine(files)
