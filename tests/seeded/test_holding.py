from collections import Counter

import pytest

from clippool.reducer.senders import Senders
from tests.seeded.holding import Holding
from tests.seeded.loop import Violation
from tests.seeded.schedule import run_schedule

pytestmark = pytest.mark.slow


def run_all(seeds):
    return sum((run_schedule(seed, kind=Holding) for seed in range(seeds)), Counter())


def test_a_confirmed_close_waits_for_every_held_report_under_faults():
    counts = run_all(6)
    assert counts["closes confirmed"] and counts["held reports awaited"]


@pytest.mark.parametrize(
    ("name", "bug"),
    [
        ("_is_steady", lambda *_: True),
        ("on_clear", lambda senders, _: senders._owing.clear() or senders._ask_next()),
    ],
)
def test_a_planted_bug_is_found(monkeypatch, name, bug):
    monkeypatch.setattr(Senders, name, bug)
    with pytest.raises(Violation, match="early close"):
        run_all(60)
