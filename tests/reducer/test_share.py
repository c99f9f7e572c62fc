from random import Random

from clippool.ledger.index import Indexed
from clippool.reducer.placement import REPLICAS, holders, reducers_of
from clippool.reducer.share import Share

from clippool.ledger.values import dump
from clippool.model.cluster import Node


def test_a_share_agrees_with_holders_whichever_nodes_have_left_or_shrunk():
    random = Random(0)
    for _ in range(500):
        nodes = [
            Node(
                name=f"n{number}",
                host="h",
                port=0,
                reducers=random.randint(1, 3),
                ledger=False,
                draining=random.random() < 0.2,
            )
            for number in random.sample(range(8), random.randint(3, 7))
        ]
        sealers = {
            random.getrandbits(64): [f"n{n}/{random.randrange(2)}" for n in random.sample(range(8), REPLICAS)]
            for _ in range(20)
        }
        done = [Indexed(b"%028x" % key, dump(names)) for key, names in sealers.items()]
        for name in [*reducers_of(nodes), "gone/0"]:
            share = Share(name, nodes)
            held = [key for key, names in sealers.items() if name in holders(key, names, nodes)]
            assert share.among(done) == held == [key for key in sealers if share.has(key, sealers[key])]
