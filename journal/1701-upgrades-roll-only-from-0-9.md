# Upgrades roll only from 0.9

**Problem.** 28 constants each held back one message or field until every node could read it. Each gate was a second path through the
protocol, which only a mixed cluster ran, and every new change had to be right on both sides of all of them.

**First, fixtures.** The tests of formats 3 to 7 built old releases from Git, and rolled them. With the gates gone they cannot, so
`tests/migration/make_fixture.py` froze a killed cluster of each release, about 250 kB apiece. Each has held, redone, resumed and uneven jobs, an open goal,
an open task, rivals, late reports, a spool and a backup. All opened whole before any gate was deleted.

**What happens if an operator rolls from 0.8 anyway**

| Option | Result |
|---|---|
| Nothing stops it | The new node sends fields that the old ones drop in silence, such as a result's fence. Wrong answers |
| The first claim raises the map's format to 7 | Safe, since that already shuts older releases out. But one mistaken restart ends the old cluster for good |
| Wait while an old reducer is heard, and then claim so | The old nodes serve on, `/healthz` names them, and the new node can go back. Chosen |

An old node that is cut off, and so not heard, loses its claim as one that was given up does. A start on old data waits up to 8 s for
peers that are still down.

**Kept:** the checks of a stored job's own format, since replay needs them, and the log's switch to its latest format, so that a
waiting node leaves a disk of 0.4 readable.

**Deleted tests.** Those that held a gate shut, and the rolls from 0.5.1 to 0.8. The roll from 0.9.0 has the same load and checks.

## A deleted file of digests

The `*.owed` files had checksums but no list, so a deleted one went unnoticed. A manifest now names them, and a missing file counts as damage.
