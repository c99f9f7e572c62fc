"""Holding an upgrade open, so that every node can run the new release and still go back."""

from clippool.ledger.partitions import change_map
from clippool.ledger.store import Store
from clippool.model.errors import Conflict
from clippool.model.spec import FORMAT
from clippool.protocol.placement.partitions import OLDEST_PEER_FORMAT, PartitionMap, node_of


async def hold(ledger: Store) -> None:
    def held(latest: PartitionMap) -> PartitionMap | None:
        if latest.known_format >= FORMAT:
            raise Conflict(
                "the cluster already uses this release's format, so there is no upgrade to hold. "
                "To hold the next one, run this command from the next release"
            )
        if latest.known_format < OLDEST_PEER_FORMAT:
            raise Conflict(
                "an upgrade from before 0.16 cannot be held. Take a backup with the old release, "
                "stop every node, install this release on each, and start them again"
            )
        return latest.hold()  # even if it is held, or a `finish` that was held up could still take effect

    await change_map(ledger, held)


async def finish(ledger: Store) -> None:
    def finished(latest: PartitionMap) -> PartitionMap | None:
        names = sorted(set(map(node_of, latest.outdated)))
        if names and latest.known_format >= OLDEST_PEER_FORMAT:  # or no node can be upgraded until it ends
            raise Conflict(f"upgrade or remove these nodes first: {', '.join(names)}")
        return latest.end_hold() if latest.is_held else None

    await change_map(ledger, finished)
