"""A command that waits for dead nodes names them, unless they are given up already."""

import pytest

from clippool.model.cluster import ClusterView, ReducerHealth
from clippool.node.admin.operations import _waiting_for
from clippool.node.local import LocalCluster
from clippool.protocol.placement.partitions import PARTITIONS, PartitionMap
from tests.node.harness import cli


def test_only_holders_that_are_not_given_up_are_to_be_given_up():
    names = [f"n{number}/0" for number in range(1, 7)]
    reducers = [
        ReducerHealth(
            name=name, node=name[:2], live=name < "n3", waiting_for=None, open_jobs=0, short_of=None
        )
        for name in names
    ]
    view = ClusterView(nodes=[], reducers=reducers, open_jobs=0, open_jobs_by_node={}, ledger_bytes=0)
    first = PartitionMap.first([tuple(names[:5])] * PARTITIONS)
    assert _waiting_for(view, first, "n3").endswith("recover DIR --without n4,n5`")
    assert _waiting_for(view, first.give_up(["n4/0"]), "n3").endswith("recover DIR --without n5`")
    assert _waiting_for(view, first.give_up(names[2:5]), "n3") == "; n6 is down"


@pytest.mark.integration
def test_a_change_of_the_ledger_names_the_dead_node_that_it_waits_for(tmp_path):
    with LocalCluster(tmp_path, nodes=5, reducers=1) as own:
        own.stop("n3")
        failed = cli("cluster", "ledger", own.dir, "n1,n2,n3,n4,n5", "--timeout", 0, code=1)
        assert "recover DIR --without n3`" in failed.stderr
