"""Open bugs of what release 0.15 left behind: its open jobs, and programs with its SDK."""

from typing import Literal

import pytest

from clippool.model.note import Note
from clippool.model.result import Cause
from clippool.model.spec import Spec, StoredSpec, key_of
from clippool.node.local import LocalCluster
from clippool.protocol.consensus.state import State
from clippool.protocol.messages import Copy
from clippool.protocol.reports.values import Entry, RedoDecision, Reports
from tests.known_issues.test_bounds import known
from tests.node.test_operations import connect
from tests.protocol.test_fold import single, stored

CAUSE_IN_0_15 = Literal["all_shards", "map_ended", "inferred", "deadline", "cancelled", "stopped"]


@known("a redo drops a score of 0.15, which was the only record of its attempt")
def test_a_redone_rollout_keeps_a_row_for_its_leader_to_number_the_next_attempt_after():
    spec = Spec(2, 9, task="t:run", rollouts_per_shard=2)
    entry, state = Entry("job", StoredSpec.of(spec, 13), 0, 1), State(lambda key: None)
    job = state.merge(Copy(key_of("job"), entry, [], stored(spec, [single(0)]), Note(), 0), 0)
    state.merge(Copy(job.key, entry, [RedoDecision("again", [(0, 0)])], Reports(), Note(), 0), 0)
    assert job.table.draws.count == 1


@known("0.16 added a cause, and no request says which release its SDK is")
def test_the_sdk_of_0_15_knows_why_any_job_closed():
    assert set(Cause.__args__) <= set(CAUSE_IN_0_15.__args__)


@pytest.mark.integration
@known("a limit with only a rate is listed as null, by which the command of 0.16 finds it")
def test_the_sdk_of_0_15_can_read_the_limits_if_one_has_only_a_rate(tmp_path):
    with LocalCluster(tmp_path, reducers=1) as cluster, connect(cluster) as client:
        client.set_limit("model", per_s=20)
        assert all(isinstance(size, int) for size in client.limits().values())
