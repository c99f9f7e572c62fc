"""Which closed jobs one reducer keeps: `placement.holders`, made cheap enough to ask of every stored job."""

from collections.abc import Sequence

from clippool.ledger.index import Indexed
from clippool.ledger.jobs import sealed_by
from clippool.model.cluster import Node
from clippool.reducer.placement import REPLICAS, holders, node_of, reducers_of, staying


class Share:
    """A job's sealers are `REPLICAS` reducers, on as many nodes."""

    def __init__(self, reducer: str, nodes: Sequence[Node]) -> None:
        self._reducer, self.nodes, self._able = reducer, nodes, frozenset(staying(nodes))
        self._on_its_node = frozenset(name for name in self._able if node_of(name) == node_of(reducer))
        self._index = reducers_of(nodes)[reducer][1] if reducer in self._able else None
        self._every_node_holds = len(set(map(node_of, self._able))) <= REPLICAS

    def has(self, key: int, sealers: Sequence[str]) -> bool:
        verdict = self._has_all(sealers)
        return self._stands_in(key, sealers) if verdict is None else verdict

    def among(self, done: Sequence[Indexed]) -> list[int]:
        """The keys of those that it has, in order."""
        verdicts = {value: self._has_all(sealed_by(value)) for value in {job.value for job in done}}
        return [
            job.key
            for job in done
            if (verdict := verdicts[job.value])
            or (verdict is None and self._stands_in(job.key, sealed_by(job.value)))
        ]

    def _has_all(self, sealers: Sequence[str]) -> bool | None:
        """None if it depends on the job's key, as when a sealer has left."""
        if not self._on_its_node.isdisjoint(sealers):
            return self._reducer in sealers
        return False if self._index is None or self._able.issuperset(sealers) else None

    def _stands_in(self, key: int, sealers: Sequence[str]) -> bool:
        if key % len(self._on_its_node) != self._index:
            return False
        return self._every_node_holds or self._reducer in holders(key, sealers, self.nodes)
