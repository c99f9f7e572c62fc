# A lost zone keeps its places

**Problem.** A node that is silent for 30 s is planned out. Applied to a zone, that rule has three bad ends. With three zones, the plan needs one of its nodes, and would aim all 1,024 slots at it.
With four, the survivors copy a third more just when they have the zone's clients too. And a zone that returns node by node is replanned at each. A slow start of 100 nodes was planned 11 times for the same reason.

**Options, judged on paper.** A pause after each plan only slows the replanning. Restarting every clock whenever any node returns lets one flapping node block all replacement.

**Chosen** (`roster.py`). Silence does not count while most of a zone is silent, and at least two nodes. So automatic replacement at most doubles a node's share of its zone.
The silence of a node that was never heard counts from the last first start of another. A node starts for the first time only once, so that cannot block for ever.
In `tests/protocol/test_zones.py`, 24 nodes that start 20 s apart cause one plan, which drops the node that never comes. A zone that returns node by node causes none.
A real start of 100 nodes was not run.

**A dead node's submits** all went to each partition's second slot. They now go by the job's key, and admission's shares follow. My first try gave a job's submit to the same heir as its close.
On the seeded network, its seal then overtook its own news of the job: 61 to 66 seals for 60 jobs over eight seeds, and an older test failed. With the other heir there are 60 in each of 20 seeds.
That try also failed the test with turns of 2 s, at 33 s against a limit of 30. That tail is close to the limit either way: over 20 seeds, the longest submit took 20 to 28 s before, and 20 to 29 s now.

**Delay between zones.** The kernel had no netem, so `simulate/chaos/delay_line.py` holds frames in user space. Asked for 2 ms, an idle round trip took 2.5 ms, against 0.06 ms within a zone.

**Losing a zone.** `simulate zone-loss --reducers 1 --rate 10 --jobs 100 --shards 500 --workers 60`, with seeds 1 to 3. Nine nodes and the load shared four cores.
In each run all 600 jobs were final and exact, nothing moved, and the zone came back by itself. The slowest job took 0.59 to 0.69 s with a kill, 0.55 to 0.62 s with a cut, and 0.52 to 0.66 s with wiped disks.

**Found on the way.** Reshuffled seed 72 crashed a reducer: `Archiver.reclaim` sized the table of a job that had closed while it waited for the disk.
