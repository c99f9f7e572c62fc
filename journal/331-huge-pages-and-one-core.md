# Huge pages for small objects, and one core for a busy reducer

## The problem

Every step of a reducer cost about twice what it does in a loop ([330](330-a-flat-profile.md)), and futexes were 6% of its time. So we
looked at what makes caches cold. These virtual machines have no hardware counters, so the causes below are inferred from what helped.

To test beside other work, half of one cluster's reducers got a change, or two clusters ran at once on three cores each.

## Huge pages

`malloc` had them already. Python's small objects did not: they live in mappings of 1 MB, which is less than a huge page.

| Option | A reducer's CPU, one run each |
|---|---|
| `PYTHONMALLOC=malloc`, which needs no C | 2% less |
| Arenas from a region of their own, never given back | 8% less |
| **Arenas from `malloc`** | 3 to 4% less, in two tests; p50 203 against 224 ms |

The last two were not run side by side, and the tests' noise is about 3%. We chose the one that can give memory back after a large job.

## One core

The event loop, the log's thread and the archive's thread take turns with the GIL. The kernel wakes each on whichever core seems free. With a
reducer for each core, that is another reducer's.

| Option | |
|---|---|
| Pin each reducer for good, by its number | 17% less CPU in our first test. But two clusters or containers on one machine would choose the same cores, and heavy pooling would inherit one |
| **Pin a busy reducer where the kernel has put it, and let go when it waits for that core** | No agreement is needed, and a light load or a burst is as before |
| Write the log without a thread | Not built: asynchronous writes block on some file systems |

At 70% busy, the second gained only 3 to 4% of CPU, and 7 to 13% of p50. We nearly dropped it. Its gain is at saturation, where no core is free.
On 12 quiet cores with a real disk, `tenfold --rate 615 --jobs 6150 --map-s 1 --duration 30`, so with late reports at their full rate, one run each:

| | p50 | p99 | Receipts' p99 | Refused | CPU s a million |
|---|---|---|---|---|---|
| Not pinned | 372 ms, and rising | 1,494 ms | 1,259 ms | 156 | 8.5 |
| Pinned | 204 ms | 412 ms | 302 ms | 0 | 8.1 |

It is off where a reducer has two cores or more. We did not measure there, nor on separate machines, where the network's work also wants the core.

## The hold of 300 s failed

`tenfold --rate 615 --jobs 6150 --duration 300`, once, at 833bd51: **30% of the jobs were refused**, 301 submits had no answer, and about 430 jobs a
second finished, for 11.3 CPU s a million. The largest reducer grew from 484 MB at 20 s to 596 MB. So 615 is not shown, and this run gives no capacity.

It differs from the run above in three ways, which we did not separate:

- The virtual machine waited 754 s for its host's processors, against 7 s. Its p50 rose to seconds in three spells.
- It has ten times the open jobs, so more of its rows miss the cache.
- Admission had gained a ceiling (c4f83db). About a sixth of the jobs were refused from the first seconds, also while p50 was 0.24 s.

The next step is that hold on a quiet host, with and without the ceiling.
