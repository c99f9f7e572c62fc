"""Open bugs of commands that do not say what went wrong."""

import pytest

from tests.commands import run
from tests.formats.test_lm_eval_runs import passing, write_run
from tests.known_issues.test_bounds import known

pytestmark = [pytest.mark.slow, pytest.mark.integration]


@known("the reader ignores the results file's n-shot")
def test_a_ranking_of_five_shots_against_none_says_so(tmp_path):
    for model, day, shots, passed in ("a", 1, 0, 10), ("b", 2, 0, 10), ("a", 3, 5, 90):
        (folder := tmp_path / model).mkdir(exist_ok=True)
        totals = {"model_name": model, "n-shot": {"quiz": shots}}
        write_run(folder, day, {"quiz": ("acc", passing(passed, range(100)))}, **totals)
    _, out, err = run("rank", tmp_path, "--split-by", "model")
    assert "shot" in (out + err).replace(str(tmp_path), ""), out + err
