"""A bad name is refused with its rule in words, and not with a regular expression."""

import pytest

from clippool.model.codec import from_json, to_json
from clippool.model.errors import Invalid
from clippool.model.named_limits import LimitName
from clippool.model.placing import Need
from clippool.model.spending import Unit
from tests import commands


@pytest.mark.parametrize(
    ("kind", "rule"), [(Need, "up to 64 letters"), (LimitName, "up to 128 letters"), (Unit, "lower-case")]
)
def test_a_bad_name_is_told_its_rule(kind, rule):
    with pytest.raises(Invalid, match=rf"^Expected .*{rule}.* - at `\$\[0\]`$"):
        from_json(to_json(["A, b"]), list[kind])


def test_a_worker_is_told_the_true_rule_of_what_it_has():
    code, _, error = commands.run("worker", "--task", "a:b", "--name", "w", "--has", "a,b")
    assert code == 1 and "`._:/@-`" in error and "--has" in error
