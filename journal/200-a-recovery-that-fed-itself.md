# A recovery that fed itself, and sound disks that read as blank

## Recovery from one disk never ended

The checker followed the runbook for two lost disks. After nine minutes five of six reducers were at 1 to 4.5 GB, and none
had recovered.

The first guess was that replay had revived closed jobs, and that each page of a donation scanned them all. Replaying a
disk of that run disproved it: 195 open jobs, 0.8 MB to donate. The profile's hot line was the scan of the *late reports*
that were not yet archived. A donor gave its whole list, and the receiver appended it to its own. Replicas that recover
from each other so got their own reports back, and the lists doubled at each try. Longer lists made the archive slower,
the tries timed out, and each new try doubled them again.

| Option | Outcome |
|---|---|
| The donor archives first, and gives none | A donor with a full disk must still give what it has |
| The receiver keeps only those that it lacks | Chosen: taking a donation is now idempotent, as every other merge is |

A test fails the archive on three restarting replicas, and watches one late report stay one. The original cluster was
not run again, since the late reports' format had changed by then.

## Two sound disks read as blank after a clean restart

That run's data was gone, and its logs gave no reason. Its code was older than a fix with the same symptom: a leftover
record of a job that was later written again did not replay. That is the likely cause, and it is not proven. Two things
changed anyway:

- A start logs why it counts a disk as lost.
- One record that did not replay used to blank the whole disk. But replicas log the same records, so such a bug strikes
  all three at once, and stopped every partition. It now costs the job's own partition.

A false alarm on the way: a log of 12:01 did not replay on the code of 12:40, and did on its own. The table's merge had
been rewritten in between. An acceptor logs only a result's digest, so **any change to which report wins a cell is a
change of the log's format**.
