# Pacing the copies to a node that returns

## The problem

[Entry 281](281-a-surge-with-a-node-down.md) found most slow submits in the 15 s after a node came back, with survivors reading late reports. In a trace of 0.5.0,
a survivor's threads went from 0.1 of a core to 0.56, and its jobs queued for 0.83 s.

- Late reports were compared and read again and again: in the recovery, once more after it, and by each survivor.
- A replay repeats the late reports that are in the log. That changed the returning node's digests, so the survivors read its reports back. A seeded test counted 120 reads for 40 jobs.
- Recovery was not paced, and a page was 1,024 jobs' late reports: about 0.2 s of a thread.
- Open jobs were copied first, and so were stale by the time of the vote.

## Changes

- Survivors copy nothing at a return. The node archives its replayed reports first, so the copy drops the repeats. The test now counts 40 reads.
- Late reports go first, 128 jobs to a page, and open jobs last.
- While either end is busy, a copy rests by the page's estimated work. It gets a fifth of the time before the vote, and a twentieth after.
  The old rest was three times the call's length, which is mostly queueing, so it starved just the clusters that most needed repair.
- The routine comparison of late reports skips busy reducers, and otherwise gets a fiftieth. At full speed it seemed to take a tenth of a core for some seconds after a return.
- The chains of a page are read together, from the newest record back. Copying 5,000 jobs with 20 records each took 1.7 CPU s in place of 2.2, both ends together.

## Results

`surge --kill --capacity 130 --times 2 --surge-s 120 --calm-s 20 --workers 250 --reducers 1 --cluster-cpus 0-2`, with 0.5.0's admission, data in memory, a trace compiled in, and a shared machine.
One run each, so these are only a guide. The changes were not measured apart, and the second run also has other work's cheaper closes and late rows.

| | 0.5.0 | 1295589 |
|---|---|---|
| Jobs accepted a second | 130 | 151 |
| Their p99 | 0.96 s | 0.42 s |
| Receipts' p99 | 0.48 s | 0.17 s |
| A survivor's longest queue during the return | 0.83 s | 0.04 s |
| A survivor's threads, in their busiest 4 s | 0.56 of a core | 0.30 |
| The survivors said 503 | for about 10 s | never |
| From the start to the vote, and to health | about 12 s and 42 s | about 12 s and 36 s |

With admission that leaves less slack, one donor was seen to serve a whole recovery while it had the longer queue. So the donor with the shorter queue now goes first,
and the shares fall as the donor's queue grows. Neither was measured.

## Wrong guesses

- That system calls made a late report dear to read. Most of it is Python for each record, about 10 µs, so reading ahead gained only a fifth.
- That resting by the event loop's lag would do. A reducer that is 90% busy has little lag until it is too late. We changed it on that argument, before any run.

## Not built

- Sending only the records after the asker's digest. It would save perhaps half of a donor's work on late reports.
- Voting before the late reports are copied. That changes what a sound disk vouches for, so it needs the model first.
