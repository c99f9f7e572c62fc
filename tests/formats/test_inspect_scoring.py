"""Parts of an Inspect task pool only if the scores that they mix were given in one way."""

import inspect_ai
import pytest
from inspect_ai.log import write_eval_log
from inspect_ai.model import GenerateConfig, get_model
from inspect_ai.scorer import includes, match, model_graded_qa

from clippool.model.errors import Invalid
from tests.formats.inspect_tasks import MODEL
from tests.formats.test_same_run import read, task

pytestmark = pytest.mark.integration


def part(folder, limit, scorers, **more):
    one = task(scorer=lambda: scorers)
    return inspect_ai.eval(one, model=MODEL, display="none", log_dir=str(folder), limit=limit, **more)[0]


def test_parts_with_other_options_of_a_scorer_are_refused_if_it_is_pooled(tmp_path):
    part(tmp_path, (0, 4), [includes(), match(location="end")])
    part(tmp_path, (4, 8), [includes(), match(location="begin")])
    with pytest.raises(Invalid, match="another location for match"):
        read(tmp_path)
    assert len(read(tmp_path, metrics=("includes",)).rows) == len(read(tmp_path, repeats="last").rows) == 8
    part(tmp_path, None, [includes(), match(location="any")])
    assert len(read(tmp_path).rows) == 8


def test_parts_with_another_grader_of_one_name_are_refused(tmp_path):
    for limit, path in ((0, 4), "a"), ((4, 8), "b"):
        part(tmp_path, limit, match(), model_roles={"grader": get_model(MODEL, revision=path)})
    with pytest.raises(Invalid, match="another grader revision"):
        read(tmp_path)


def test_parts_pool_though_one_has_a_further_scoring_and_their_graders_run_at_other_speeds(tmp_path):
    for at in 0, 4:
        grader = get_model(MODEL, config=GenerateConfig(max_connections=at + 1))
        log = part(
            tmp_path, (at, at + 4), [match(), model_graded_qa(model=grader)], model_roles={"g": grader}
        )
    scored = inspect_ai.score(log, match(location="begin"), action="append", display="none")
    write_eval_log(scored, log.location.replace(".eval", "-scored.eval"))
    assert len(read(tmp_path).rows) == 8
