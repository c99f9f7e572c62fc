# Restarts beside an absent node, measured

`benchmarks/absences.py` ran each scenario three times, on real processes with TLS, default settings and ten small jobs a second. Up to five clusters shared four cores of a busy machine,
so a node's own start took 1.6 to 13 s. The upper figures come from the most starved runs. A figure is the longest job, less the node's own start.

| Fault | With no reboot | With a reboot |
|---|---|---|
| One down for 3 s, and another restarts | 0.4 to 3.2 s | Waits |
| One down for a minute, and another restarts | 0.3 to 4.1 s | 0.3 to 3.0 s |
| One down for a minute, and both others restart | Not run | 0.2, 0.5 and **5.4 s** |
| A zone of three nodes down for a minute, and one of the other six restarts | 0.5 to 2.2 s | 0.5 to 2.4 s |
| Two go, and one returns | 0.9 to 1.9 s | Waits |
| All three go, and two return | 1.0 to 2.3 s | Waits |
| Five nodes go, and one with no ledger member stays down | 0.3 to 3.9 s | Waits |
| Five replicas go, and four return | **Waits** | Waits |
| Five nodes, a ledger member dead for a minute, another restarts, and a reducer crashes | No job over 0.2 s | No job over 0.9 s |
| The same, and all four reboot | Not run | 0.7 to 4.4 s |
| Five replicas, one dead for a minute, and another restarts (five runs) | No job over 0.7 s | No job over 0.7 s |
| The same, and all four reboot (five runs) | Not run | 0.9, 2.5 and 3.6 s, and **twice not done in 20 s** |

Each "waits" after a reboot has its two histories in `docs/limits.md`. The one with no reboot does not: a safe rule for five witnesses was [not built](2151-a-witness-off-the-disk.md).

In the two runs that were not done, the nodes' own start took 9 and 13 s. Four of the returns that followed a "waits" also passed 20 s, three of them with five replicas. Starvation is the likely cause,
but their logs were not kept. One cause of delay was found by reading: among five voters, a member with a witness held its claim through every poll, which held the others back. The last two runs have that fix.
