"""`clippool`, with simulated workers that send each report straight to a node that holds its job.

python experiments/direct_to_replica.py simulate tenfold --rate 100 --jobs 1000 --duration 60

Compare it with the same `clippool simulate`, in which a worker has one connection and any reducer forwards.
This is direct sending at its best. A node is in three replica sets, so a worker needs only every third node.
The map is worked out once, which is right for a cluster whose nodes have never changed. There is no failover,
which a real SDK would need. The figures are in journal/191-direct-or-forwarded.md.
"""

import asyncio
from collections import defaultdict
from functools import cache
from itertools import chain

from clippool.cli import main
from clippool.client import AsyncClient, Client
from clippool.client.transport.address import Access
from clippool.model.spec import key_of
from clippool.protocol.placement.layout import plan, replicas_for
from clippool.protocol.placement.partitions import node_of, partition_of
from clippool.simulate import generator
from clippool.simulate.senders import SdkSender, Sender


@cache
def nodes():
    with Client() as client:
        return client.cluster().nodes


@cache
def urls_by_partition(first):
    """Each partition's replica among every third node, from the `first` on."""
    scheme = Access.of(None, None, None).addresses()[0].url.partition(":")[0]
    urls = {node.name: f"{scheme}://{node.address(node.port)}" for node in nodes()}
    chosen = list(urls)[first::3]
    targets = plan(nodes(), replicas_for(nodes()))
    return [urls[min(map(node_of, target), key=lambda node: node not in chosen)] for target in targets]


class ToOneNode(SdkSender):
    def __init__(self, worker, receipts, url):
        self._url = url
        super().__init__(worker, receipts)

    def _open(self):
        client = AsyncClient(self._url)
        return client, client.reporter(self._worker, on_records=lambda rows, _, no: self._settle(rows, no))


class DirectSender(Sender):
    row_bytes = SdkSender.row_bytes

    def __init__(self, worker, receipts):
        urls = urls_by_partition(key_of(worker) % 3)
        self._senders = {url: ToOneNode(worker, receipts, url) for url in set(urls)}
        self._by_partition = [self._senders[url] for url in urls]

    @property
    def unanswered(self):
        return list(chain.from_iterable(sender.unanswered for sender in self._senders.values()))

    async def connect(self):
        await asyncio.gather(*(sender.connect() for sender in self._senders.values()))

    def send(self, rows, due_at):
        shares = defaultdict(list)
        for row in self.split(rows):
            shares[self._by_partition[partition_of(int.from_bytes(row[:8], "little"))]].append(row)
        for sender, share in shares.items():
            sender.send(b"".join(share), due_at)


generator.SdkSender = DirectSender  # also in the load's child processes, which import this file afresh

if __name__ == "__main__":
    main()
