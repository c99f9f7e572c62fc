"""Where jobs live. Admission places a new job by `Turns`, and stores that with it.

Stand-ins for a replica that has left are chosen by rendezvous hashing, on which all reducers agree unasked.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable, Sequence

from clippool.model.cluster import Node

REPLICAS = 3
FADE = 0.99  # for each job placed, so that a new node catches up on only the last hundred or so
LEDGER_SHARE, MAX_LEDGER_SHARDS = 0.2, 400  # a job costs a member of the ledger as much as holding so many
LEADER_COST = 2  # the ledger's leader, against another member


class Turns:
    """The shards that this acceptor has lately given each reducer to hold, and to pool.

    Each acceptor evens out only its own. If all went by the cluster's totals, all would fill the same gap.
    """

    def __init__(self) -> None:
        self.holding: dict[str, float] = defaultdict(float)
        self.leading: dict[str, float] = defaultdict(float)
        self._nodes: Sequence[Node] = ()
        self._beside_ledger: dict[str, tuple[Node, int]] = {}

    def take(self, reducers: Sequence[str], shards: int, nodes: Sequence[Node], ledger_leader: str) -> None:
        """A change of membership must come as a new `nodes`."""
        if nodes is not self._nodes:
            can_spare = sum(not node.draining for node in nodes) > REPLICAS
            self._nodes = nodes
            self._beside_ledger = reducers_of(node for node in nodes if node.ledger and can_spare)
        for given, names in (self.holding, reducers), (self.leading, reducers[:1]):
            for name in given:
                given[name] *= FADE
            for name in names:
                given[name] += shards
        for name, (node, _) in self._beside_ledger.items():
            cost = min(LEDGER_SHARE * shards, MAX_LEDGER_SHARDS) / node.reducers
            if node.name == ledger_leader:
                cost *= LEADER_COST
            self.holding[name] += cost
            self.leading[name] += cost / REPLICAS  # a result waits for its first replica, but for no other


def node_of(reducer: str) -> str:
    return reducer.rpartition("/")[0]


def reducers_of(nodes: Iterable[Node]) -> dict[str, tuple[Node, int]]:
    return {f"{node.name}/{index}": (node, index) for node in nodes for index in range(node.reducers)}


def staying(nodes: Iterable[Node]) -> list[str]:
    """The reducers of the nodes that take jobs."""
    return list(reducers_of(node for node in nodes if not node.draining))


def candidates(key: int, nodes: Iterable[Node]) -> list[str]:
    """One reducer on each node that takes jobs, in this job's order of preference."""
    ranked = sorted(
        (hashlib.blake2b(f"{key}/{node.name}".encode(), digest_size=8).digest(), node.name, node.reducers)
        for node in nodes
        if not node.draining
    )
    return [f"{name}/{key % reducers}" for _, name, reducers in ranked]


def holders(key: int, sealed_by: Sequence[str], nodes: Sequence[Node]) -> list[str]:
    """Who keeps a closed job's reports: its replicas, with stand-ins for those that have left."""
    able = staying(nodes)
    kept = [reducer for reducer in sealed_by if reducer in able]
    if len(kept) < REPLICAS:
        taken = set(map(node_of, kept))
        kept += [reducer for reducer in candidates(key, nodes) if node_of(reducer) not in taken]
    return kept[:REPLICAS]
