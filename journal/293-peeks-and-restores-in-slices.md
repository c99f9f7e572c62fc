# Peeks and restores in slices

## The problem

[202](202-large-jobs-in-slices.md) sliced a close. Three other paths still sent a table in one frame, and past 32 MiB of backlog a link drops frames,
heartbeats too. `crowded` had none of them, so it did not show. It now has peeks, restores and a job of 500,000 reports with 16 metrics.

| Path | Now |
|---|---|
| A peek, a job's progress, and a scheduler that takes over | The reader asks a quorum for one slice after another, and merges each. It keeps only the shards of the first answer's bitmaps, and starts again after a redo. |
| A restore | The register decides only the result. The packed reports go to each replica's archive as they are, and through no log. |
| Repair of counted reports | A value over 1 MB is read from the donor's disk in slices, and its checksum is checked at the end. |

Later slices use a word that 0.4.0 does not know. Otherwise an old replica would answer each of 200 slices with its whole table. The price is
that a large peek can get 503 while most replicas are old.

## Slices were not enough

Small jobs still had a p99 of 428 ms, and a reducer reached 3.2 GB. A thread that sampled all stacks whenever the loop was late found two causes:

- **Pooling in a thread.** The loop lets go of the GIL in most numpy calls, and had to win it back each time. In stalls of 60 to 180 ms it
  mostly ran for a third of the time or less. Pooling that should take over 0.2 s now runs in a process of its own, which costs 0.3 s to start and gives its memory back. If that process
  fails, the reducer does the work. A fork would start sooner, but would keep the reducer's sockets open after its death.
- **A huge table's first frame** touched all of its huge pages: up to 1.8 s for 424 MB. Tables over 16 MB now get small pages.

Together with a new estimator, these took that run to 244 ms and 951 MB (6 reserved cores, data in memory, one run each). They were not timed apart.

## Where it stands

`clippool simulate crowded --jobs 2000`, with 12 quiet cores for the cluster and a virtual disk:

| Run | p50 | p99 | Largest reducer | Million-shard jobs closed, restored; peeks |
|---|---|---|---|---|
| 1 | 31 ms | 86 ms | 931 MB | 13, 19; 19 |
| 2 | 31 ms | 67 ms | 942 MB | 18, 25; 28 |
| 3 | 31 ms | 65 ms | 1,003 MB | 20, 26; 25 |

The open tables that one reducer can hold there come to about 550 MB, and were not measured apart. The pooling process is not counted. It peaks at 0.4 GB for
a million reports, and 1.4 GB for 500,000 with 16 metrics. So a machine still needs that memory, though only for seconds.

## Left

- `from_job` of a huge job fetches its late rows in one frame, and proposes its reports in one. With half a million counted and half a million late,
  reducers stalled for up to 0.4 s, and for 1.4 s merging the replicas' equal copies. The merge now skips equal copies, and stalls of up to 0.46 s remain (shared cores).
- A replica that pulls a large gap gets it in one frame.
- The checksum at a seal holds the loop for 70 ms at a million reports, and closing the 424 MB table for about 150 ms.
