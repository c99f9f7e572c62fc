"""Suites in percent beside suites from 0 to 1."""

import pytest
from msgspec.structs import replace

import clippool
from clippool.cli import render
from tests.formats.test_agents import write


@pytest.mark.parametrize("rules", [{}, {"group_by": "half"}])
@pytest.mark.parametrize("scale", [1, 100])
def test_files_note_a_suite_in_percent_beside_one_of_fractions(tmp_path, scale, rules):
    rows = (
        {"suite": suite, "task_id": at, "half": at % 2, "score": at / 10 * factor}
        for suite, factor in (("math", 1), ("code", scale))
        for at in range(11)
    )
    notes = clippool.read_files(write(tmp_path / "a.jsonl", *rows), **rules).notes
    assert any("'math' averages 0.5 and 'code' 50" in note for note in notes) == (scale == 100)


def test_a_jobs_result_notes_it_too(capsys):
    scores, groups = [0.4, 0.6, 40, 60], {"math": [0, 1], "code": [2, 3]}
    result = clippool.pool(scores, [None] * 4, [1] * 4, groups=groups, own_scores=True)
    render.print_result(replace(result, closed_by="all_shards"))
    assert "'math' averages 0.5 and 'code' 50" in capsys.readouterr().out
