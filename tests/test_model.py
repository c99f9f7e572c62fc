"""Spin checks the small instances of the protocol's model, and finds each bug planted in it."""

import shutil

import pytest

from proofs.check import BUGS, KNOWN, SLOW_BUGS, SMALL, check

pytestmark = [
    pytest.mark.integration,
    pytest.mark.computes,
    pytest.mark.skipif(not shutil.which("spin"), reason="needs Spin"),
    pytest.mark.timeout(900),
]


@pytest.mark.parametrize("name", SMALL)
def test_the_model_keeps_every_promise(name):
    verdict = check(SMALL[name])
    assert (verdict.broken, verdict.complete) == (None, True)


@pytest.mark.parametrize("bug", [bug for bug in BUGS if bug not in SLOW_BUGS])
def test_a_bug_planted_in_the_model_is_found(bug):
    settings, broken = BUGS[bug]
    assert check(f"{settings} BUG_{bug}").broken == broken


@pytest.mark.parametrize("name", KNOWN)
def test_the_model_shows_a_known_issue(name):
    settings, broken = KNOWN[name]
    assert check(settings).broken == broken
