# Background work waits for a burst of closes

## The problem

In a burst, a reducer archived, relogged and tallied the first jobs while the last still waited for their results. Comparing late reports did
harm too, since a peer archives before it answers. Alone, making this work wait cut p99 from 8.0 and 8.7 s to 4.4 and 4.8 s. With uris in a
column it cut 1.8 to 2.6 s down to 1.05 to 1.65 s. Entry 5030 has the set-up.

## When is there a burst?

The prototype waited while any job had been sealed or closed in the last 0.5 s, for 5 s of every 10. A cluster in ordinary use always meets
that test. It would do its archiving in lumps of 5 s, and a real burst would find the work waiting only half of the time.

So a burst is now a queue: two or more jobs that are sealed and not decided, at any time in the last 0.25 s.

## The bounds

A single clock for the burst was the first idea, and was dropped on paper. The kinds of work look only every 0.1 to 2.4 s, so each could miss
a short gap that restarts the clock, for ever. Each kind now has a `Patience` of its own. It waits for 5 s at most, and then not again until it
has itself seen a quiet moment, in which it runs. Under a load that never pauses, the work falls behind once.

- **Memory.** Closed jobs may wait while they take under a quarter of the memory for open jobs. A reducer refuses new jobs once 128 MB wait
  for its disk, and the target's burst leaves about 180 MB. So the bytes that waited by choice are not held against the disk.
- **The log** grows by at most 5 s of reports. It does not wait if it has a damaged segment, or one with a deleted job.
- **Tallies** keep their queue of 24 MB, and jobs that find it full are left out, as before.

Calls that need the archive at once, such as a backup's, do not wait. `tests/reducer/test_putting_off.py` fails if either bound on archiving is removed.
