# A hung disk, and a full one

## A hung disk stopped the others

With one node's syncs hung, a restarted reducer on another node never voted again, so two thirds of submits failed. A
`drain` of the hung node moved nothing. There were three causes:

| Cause | Change |
|---|---|
| Before each answer to a repair, a donor archived all that it had, and so waited for its own disk. | It waits only while its archive's writes take under a second. Then it gives what it has. |
| Recovery kept as few donors as it needed, whatever their disks, and chose the same again after a failure. | It tries the soundest first, and goes on to the next when one fails. |
| The reducer that plans moves did so in the loop that also waits for its disk. | Planning has a loop of its own. |

The first guess was that choosing other donors is enough. It is not: a reducer whose own disk is not sure needs every donor,
the hung one included, and a hung disk can still be read.

The rule for voting is unchanged, so the model is too. The verdict is taken over the donors whose copies arrived whole, as
before. The donor's wait was never needed for safety: a donation carries the closed jobs and late rows that its archive lacks,
and comes before the archives are compared. The wait only lets a routine repair see the newest jobs.

The first version of the bounded wait put a time-out on a shielded future. When the time-out and the write ended in one turn
of the loop, the future was set twice and the reducer died. A run under overload found it within minutes; the simulation had not.

## A full disk crashed the start

Opening a store always wrote its manifest again. Now opening only reads and syncs. What it has to write waits in a queue, which
runs before any other write. The order in that queue matters: damage is recorded before the mark that would hide it. The
reducer then listens, and `/healthz` says that it waits for room. It says so too while only its archive cannot be written.

A folder that does not exist yet still cannot be made on a full disk.
