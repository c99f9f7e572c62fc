# Resends after a node dies in a burst

**Problem.** `benchmarks/burst_with_a_kill.py` had its first runs on 12 quiet cores. Results came within 0.5 s, but receipts took up to 3 s, and the CPU doubled. 0.9.0 had the same fault.

| With a kill, 400 jobs a run | 0.9.0 | Before this change |
|---|---|---|
| Results' p99, ms | 352, 530, 419 | 500, 478, 287 |
| The same with no fault | 231, 221, 240 | 225, 200, 179 |
| Receipts' p99, s | 0.38, 1.74, 1.38 | 1.82, 3.02, 0.14 |
| CPU seconds per million reports | 6.7, 8.6, 7.8 | 8.9, 11.3, 6.3 |

**Cause.** The dead node had saved its clients' reports, but had not answered. So a third of the workers resent everything, to jobs that had closed meanwhile.
A replica must compare each such row with the counted one. For each job of each frame, it turned the whole frame's votes into an array, made about 40 calls of numpy,
and read the job from its archive. Each read waited for the last, and took several turns of a loop that was busy pooling. After 0.48 s it gave up, and the rest came again.

The trials below had 100 jobs and 200 workers on two busy cores, with four kills each. A kill's moment decides how much is resent, so they are rough.

| Step | Sampled CPU in comparing, s | Slowest receipt of each round, s |
|---|---|---|
| Before | 2.6 | 1.9, 1.7, 2.4, 2.4 |
| Sort a frame by job once, compare a job's rows as bytes, and share a small job's read for 0.48 s | 0.74 | 1.5, 0.3, 1.8, 0.4, and in another run 1.0, 1.5, 1.5, 0.3 |
| Also read 16 small jobs at once, and yield once for them | | 1.2, 1.3, 0.8, 0.8 |

With the last step, the longest answer to a frame fell from over 0.45 s to 0.27. Rows that differ in any byte still go through `take_rivals`, so no rule for a vote changed.
A shared read is known by its job's key and time of closing, since a deleted job's id may be used again.

**What stops 1.3 times.** A burst is bound by its busiest reducer's CPU ([390](390-what-a-close-still-costs.md)). With one node of three dead, each survivor pools 1.5 times as many jobs,
and takes 1.5 times as many clients. So the goal needs pooling and clients to be under 60% of a reducer's work, with resends for free.
