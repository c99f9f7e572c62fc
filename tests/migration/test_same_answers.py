"""The same reports, single rollouts, failures, redos and `from_job`s give what they gave in release 0.15."""

import pytest

from clippool.node.local import LocalCluster
from tests.migration import stories

pytestmark = pytest.mark.integration


def test_random_stories_get_the_answers_of_0_15(tmp_path):
    recorded = stories.recorded()
    with LocalCluster(tmp_path, reducers=1) as cluster:
        answers = stories.play_all(cluster, {name: story["steps"] for name, story in recorded.items()})
    for name, story in recorded.items():
        stories.check_answers(story, answers[name])
