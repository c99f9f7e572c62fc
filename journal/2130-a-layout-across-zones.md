# A layout across zones

**Problem.** The ring put a partition on three neighbours in the order of `--hosts`. With nine nodes listed by zone, a zone's loss stopped 35% of open jobs.
A layout must keep the rule (no zone has a majority), even loads, few moves and few siblings. With three zones these conflict. Each zone holds one replica of
everything, so a new node must relieve its whole zone. Either it meets the siblings of all those nodes, or the whole zone shifts along the ring.

**Options.**

1. *Intervals on a line,* grouped by zone and wrapped three times. Loads are exact and siblings few. On paper, one more node shifts a quarter of its zone's slots at any
   cluster size, and most slots with four zones. Not built.
2. *A new ring each time.* The ring takes the zones in turn, and passes over a follower whose zone is full. Pairwise trades then even the loads to 8%. No quota has to be computed.
3. *Mending:* the same trades, starting from the present layout.
4. *Both:* mend, unless the ring moves at most 1.5 times as much, or mending passes four times an even ring's siblings.

`experiments/zone_layouts.py` makes 20 random adds and removals, with one seed. Each cell gives the mean moves, as a multiple of the changed node's own slots, and then the most siblings.

| Zones, nodes, reducers each, replicas | Ring | Mend | Both |
|---|---|---|---|
| 3, 9, 1, 3 | 1.5, 7 | 1.2, 7 | 1.2, 7 |
| 3, 9, 4, 3 | 1.8, 9 | 1.2, 21 | 1.4, 16 |
| 3, 30, 4, 3 | 6.5, 11 | 1.5, 28 | 2.6, 16 |
| 3, 99, 1, 3 | 20.4, 18 | 1.7, 23 | 6.8, 16 |
| 3, 99, 4, 3 | 20.8, 11 | 1.4, 17 | 3.3, 15 |
| 4, 24, 2, 3 | 5.6, 11 | 1.7, 25 | 3.5, 16 |
| 3, 15, 2, 5 | 2.6, 17 | 1.4, 29 | 1.4, 30 |

**Chosen: both.** Mending alone tangles the layout further with every change, and the ring alone moves 20 times too much in a large cluster. Even zones start with the old four siblings,
and return to them when a silent node comes back. The busiest node had at most 1.07 times its zone's mean, or 1.12 with 396 reducers, which have only eight slots each.

**Costs.** Now and then a change pays for a new ring: up to 40 times the least moves, at 99 nodes. A plan holds the planner's event loop for 0.05 s with 36 reducers, 0.2 s with 120 and 0.6 s with 396.
It is now computed once for a change, where it was twice. What more siblings cost in throughput was not measured. Clusters without zones keep the plain ring.

**Steps.** The map stores the zones with the targets, so a step never judges a target by other zones than it was planned for. A newcomer whose zone is full replaces a slot of that zone.
This only narrows which slot moves, and the model lets any move. The property test found an older deadlock: on the way from three replicas to five, a dead unwanted slot blocked
every addition, and nothing replaced it. It is now replaced first. The ledger's members change one at a time too, which also ends a passing plan for five replicas when two were swapped at once.

**What cannot be had.** Four slots in three zones put two in one. Seeded schedule 14 wiped that zone on the way between three and five, and the partition asked for an operator.
Letting two whole disks of four suffice looked like the fix, but is unsafe: a write from the five may be only on the dropped slot and the two wiped ones.
It is in `docs/limits.md`, and the schedules now wipe no zone during that change.
