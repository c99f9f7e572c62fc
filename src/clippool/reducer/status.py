"""A reducer's health, and the cluster's as it sees it: for heartbeats, `/healthz` and `/v1/cluster`."""

from collections import Counter
from collections.abc import Callable

from clippool.model.cluster import BackupView, ClusterView, PartitionCounts, ReducerHealth
from clippool.model.files import LACK_OF_ROOM
from clippool.protocol.consensus.replica import Replica
from clippool.protocol.messages import Heartbeat
from clippool.protocol.placement.layout import is_moving, reducers_of
from clippool.protocol.placement.partitions import PARTITIONS, node_of
from clippool.protocol.placement.zones import crowded_zone
from clippool.reducer.archiver import Archiver
from clippool.reducer.catchup import CatchUp
from clippool.reducer.driver import MAX_LOG_BACKLOG_BYTES
from clippool.reducer.maps import Maps
from clippool.reducer.peers import Peers
from clippool.reducer.ports import Log
from clippool.reducer.rejoin import Rejoin, operator_needed_for

SILENT_RELEASES = {7: "0.9"}  # by format: those that may run beside this one, and do not name themselves
STOPPING = "its calls to end, since it is stopping"
SLOW = "its speed to return, since it is far slower than the others"


class Status:
    def __init__(
        self,
        replica: Replica,
        archiver: Archiver,
        rejoin: Rejoin,
        catch_up: CatchUp,
        maps: Maps,
        peers: Peers,
        log: Log,
    ) -> None:
        self._replica, self._archiver, self._rejoin, self._catch_up = replica, archiver, rejoin, catch_up
        self._maps, self._peers, self._log = maps, peers, log
        self.preparing: str | None = None  # what the reducer's `prepare` waits for
        self._cut_off_from: str | None = "its own start"
        self._disk_is_low = self.is_stopping = False
        self.backup: Callable[[], BackupView | None] = lambda: None  # as its supervisor tells of it

    def check_links(self) -> bool:
        """Call at each tick. Returns whether this process is cut off."""
        self._cut_off_from = self._find_cut_off()
        return bool(self._cut_off_from)

    def check_disk(self, min_free_bytes: int) -> None:
        self._disk_is_low = self._log.free_bytes() < min_free_bytes

    def spare_low_disk(self) -> None:
        """Call at each tick. New jobs would fill a low disk, and pile up in memory behind one that is stuck.

        So it takes them only where the other replicas cannot, or some reducer cannot reach them.
        """
        is_troubled = (
            self._disk_is_low or self._log.problem or self._archiver.problem or self._archiver.is_backed_up()
        )
        peers, spared = self._peers, set[int]()
        if not is_troubled:
            self._replica.spared = spared
            return
        live = filter(peers.is_live, peers.everyone)
        left_out = {peers.name}.union(*(peers.heartbeats[name].unheard or () for name in live))
        for placement, partitions in self._replica.held():
            others = [name for name in placement.reducers if name not in left_out]
            roomy = [
                n for n in others if peers.is_able(n, partitions[0]) and not peers.heartbeats[n].short_of
            ]
            spared.update(partitions if len(roomy) >= placement.quorum else ())
        self._replica.spared = spared

    def short_of(self) -> str | None:
        """Why it should take no new jobs, or None."""
        if self._disk_is_low or self._log.problem or self._archiver.problem:
            return "disk space"
        if self._log.backlog_bytes > MAX_LOG_BACKLOG_BYTES / 2 or self._archiver.is_backed_up():
            return "disk speed"
        return None

    def cut_off_from(self) -> str | None:
        """Why this process cannot even forward requests. It is quick if nothing is wrong, since pings ask."""
        return self._cut_off_from and self._find_cut_off()

    def why_avoided(self) -> str | None:
        """Why a client that has another node should move there. This one still serves those that stay."""
        return STOPPING if self.is_stopping else SLOW if self._peers.is_slow(self._peers.name) else None

    def why_unready(self) -> str | None:
        """Why a load balancer should send no clients here. A node that cannot vote can still forward."""
        if self.is_stopping:
            return STOPPING
        return self.cut_off_from() or self._outnumbered() or (SLOW if self._is_outdone() else None)

    def _is_outdone(self) -> bool:
        """Slowness is remembered for a while, so every node may have it, as after pauses of each in turn."""
        peers, own = self._peers, node_of(self._peers.name)
        return peers.heartbeats[peers.name].stays_slow and any(
            node_of(name) != own and not (heartbeat.stays_slow or peers.is_lost(name))
            for name, heartbeat in peers.heartbeats.items()
        )

    def _outnumbered(self) -> str | None:
        """Whether the reducers that it cannot reach could serve more of the jobs, as after a split."""
        lacking = sum(
            len(partitions)
            for placement, partitions in self._maps.current.grouped
            if len(placement.reducers) - sum(map(self._peers.is_lost, placement.reducers)) < placement.quorum
        )
        return "a quorum of most partitions" if 2 * lacking > PARTITIONS else None

    def _find_cut_off(self) -> str | None:
        partition_map = self._maps.current
        if not partition_map.version:
            return "a quorum of the ledger"
        placements = [placement for placement, _ in self._replica.held()] or partition_map.placements
        if not any(sum(map(self._peers.is_live, one.reducers)) >= one.quorum for one in placements):
            return "the reducers of another node"
        return None

    def waiting_for(self) -> str | None:
        """Why this process is not fully ready, or None."""
        if reason := self._log.problem or self._archiver.problem:
            return reason
        if self._maps.is_ledger_silent and not self._maps.waiting_for:
            return "a quorum of the ledger"
        if reason := self._maps.waiting_for or self.preparing:
            return reason
        if not self._replica.has_claimed:
            return (
                "its own end: a later process has taken its name" if self._replica.run_id else "its own start"
            )
        if reason := self._rejoin.waiting_for() or self.cut_off_from() or self._lost_with_drained():
            return reason
        if self._log.oldest_segment < self._archiver.first_sound_segment:
            return "its damaged log to be rewritten"
        if awaited := self._catch_up.awaited_for_late():
            return self._rejoin.with_advice(f"{awaited} to send late reports that are damaged here", awaited)
        if self._catch_up.lacks_copies:
            if self._replica.spared:
                return LACK_OF_ROOM
            reason, awaited = "copies of the reports of closed jobs", self._catch_up.repair.awaited
            return self._rejoin.with_advice(reason, awaited) if awaited else reason
        return self._waiting_to_leave(self._replica.name)

    def _lost_with_drained(self) -> str | None:
        """No slot of such a partition can move, so no replica recovers, which would ask for the operator."""
        drained = reducers_of(node for node in self._maps.membership.nodes if node.draining)
        given_up = self._replica.map.given_up
        for placement, _ in self._replica.held() if drained else ():
            gone = [name for name in placement.reducers if self._peers.may_be_gone(name)]
            awaited = set(gone).difference(given_up)
            if awaited and awaited <= drained.keys() and len(placement.slots) - len(gone) < placement.quorum:
                return operator_needed_for(placement)
        return None

    def _waiting_to_leave(self, reducer: str) -> str | None:
        node = node_of(reducer)
        is_draining = any(one.name == node and one.draining for one in self._maps.membership.nodes)
        if is_draining and self._maps.current.holds(node):
            return "the other nodes to take over its partitions"
        return None

    def view(self) -> ClusterView:
        reducers, by_node = [], Counter[str]()
        for name in self._peers.everyone:
            heartbeat, live = self._peers.heartbeats.get(name, Heartbeat()), self._peers.is_live(name)
            health = ReducerHealth(
                name=name,
                node=node_of(name),
                live=live,
                waiting_for=heartbeat.waiting_for if live else self._waiting_to_leave(name),
                open_jobs=heartbeat.open_jobs if live else 0,
                short_of=heartbeat.short_of if live else None,
                release=heartbeat.release or SILENT_RELEASES.get(heartbeat.format),
            )
            reducers.append(health)
            by_node[health.node] += health.open_jobs
        return ClusterView(
            nodes=self._maps.membership.nodes,
            reducers=reducers,
            open_jobs=self.open_jobs(),
            open_jobs_by_node={node.name: by_node[node.name] for node in self._maps.membership.nodes},
            ledger_bytes=0,
            partitions=self.partition_counts(),
            backup=self.backup(),
            upgrade=self._maps.current.upgrade,
        )

    def partition_counts(self) -> PartitionCounts:
        """A replica that this reducer does not hear counts as unable to vote."""
        homes, grouped = reducers_of(self._maps.membership.nodes), self._maps.current.grouped
        if not grouped:
            return PartitionCounts(total=PARTITIONS, unavailable=PARTITIONS, under_replicated=PARTITIONS)
        counts = Counter[str]()
        for placement, partitions in grouped:
            voters = sum(self._peers.is_able(name, partitions[0]) for name in placement.reducers)
            states = {
                "unavailable": voters < placement.quorum,
                "under_replicated": voters < len(placement.target),
                "crowded": crowded_zone([homes[name][0] for name in placement.reducers if name in homes]),
                "moving": is_moving(placement),
            }
            counts.update({state: len(partitions) for state, holds in states.items() if holds})
        return PartitionCounts(total=PARTITIONS, **counts)

    def open_jobs(self) -> int:
        """The cluster's open jobs, estimated from the live reducers' counts and their share of the slots."""
        slots = sum(
            len(some) * sum(map(self._peers.is_live, one.reducers))
            for one, some in self._maps.current.grouped
        )
        held = sum(
            self._peers.heartbeats[name].open_jobs
            for name in self._peers.everyone
            if self._peers.is_live(name)
        )
        return round(held * PARTITIONS / slots) if slots else 0
