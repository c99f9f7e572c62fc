"""A goal's baseline must be one that `compare` would pair with the job shard by shard."""

import pytest

from clippool import Invalid
from clippool.analysis.baselines import check_same_tasks
from clippool.model.spec import Spec, key_of
from tests.analysis.test_asked import REWORDED, log, prose

QUESTIONS = [prose(at, 10) for at in range(150)]


def of_inspect(texts, suite="quiz"):
    params = {"samples": f"150:{key_of(str(texts)):016x}", "questions": log(texts).described((suite,), False)}
    return Spec(150, 60, params=params, shard_names=[str(at + 1) for at in range(150)])


def of_lm_eval(name, **more):
    return Spec(150, 60, params={"documents_per_shard": 1, "filter_name": name, **more})


def of_files(name=None, **more):
    return Spec(150, 60, params={"read_plan": {"format": "lm-eval samples", "filter": name}, **more})


@pytest.mark.parametrize(
    ("old", "new"),
    [
        (of_inspect(QUESTIONS), of_inspect(QUESTIONS)),
        (of_inspect(QUESTIONS), of_inspect(QUESTIONS, "renamed")),
        (of_inspect(QUESTIONS), of_inspect([REWORDED + one for one in QUESTIONS])),
        (of_inspect(QUESTIONS), Spec(150, 60)),
        (Spec(150, 60, params=[1]), of_lm_eval("flexible")),
        (of_lm_eval("flexible"), of_files("flexible")),
        (of_files("none"), of_lm_eval(None)),
        (of_lm_eval("strict", first_filter="strict"), of_files()),
        (of_lm_eval(None, first_filter="strict"), of_files("strict")),
        (of_files(suites_in_files=["a"]), of_files(suites_in_files=["a"])),
    ],
)
def test_a_baseline_of_the_same_tasks_is_taken(old, new):
    check_same_tasks(new, "old", old)
    check_same_tasks(old, "new", new)


@pytest.mark.parametrize(
    ("old", "new", "why"),
    [
        (of_inspect(QUESTIONS), of_inspect([prose(-at, 10) for at in range(1, 151)]), "other questions"),
        (of_inspect(QUESTIONS), of_inspect(QUESTIONS[1::-1] + QUESTIONS[2:]), "another order"),
        (of_files(suites_in_files=["a"]), of_files(suites_in_files=["b"]), "other questions"),
        (of_lm_eval("strict"), of_lm_eval("flexible"), "'strict', not those of 'flexible'"),
        (of_files(), of_lm_eval("flexible"), "filter"),
        (of_files(), of_lm_eval("flexible", first_filter="strict"), "filter"),
    ],
)
def test_a_baseline_of_other_questions_or_another_filter_is_refused(old, new, why):
    with pytest.raises(Invalid, match=why):
        check_same_tasks(new, "old", old)
