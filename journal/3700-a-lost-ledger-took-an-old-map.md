# A lost ledger was given an old map

**Found** by an independent test of the operator's tools, run by a model: `operator-stale-spare-map-wins`. [3521](3521-a-stale-map-won.md) saved its closed jobs. After `accept-loss`, open jobs were still lost, though a disk had them.

**Cause.** The first reducer to reach a ledger with no map wrote its own, or a first one if its disk was empty. A map from before a move does not ask the new holder for anything.

**Fix.** Before it writes a map, a reducer hears from every other, and so has the latest. It does the same if the ledger's map is older than its own. `recover --without` excuses a node, by a key of its own while there is no map to say so in.
A fence excuses nobody, since the fenced node may have returned under a later map.

We first thought of letting a later map replace the seed when it turns up. But partitions whose old holders had all been off would have gone on by then.

**The cost.** A new cluster waits for every reducer before it serves. Its ledger already waited for every node.

**Test.** `tests/reducer/test_lost_ledger.py`.
