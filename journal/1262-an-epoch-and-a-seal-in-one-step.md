# A new epoch, and the largest job's seal, each took one step

**Found by** a model, which ran the manual's limits ([1032](1032-long-steps-at-the-limits.md)). The figures are processor time, from one run each on a loaded machine.

| Step | Took | Fix | Now |
|---|---|---|---|
| A new epoch opened and reviewed each of 24,000 jobs, at the nodes that stayed up | 0.42 s | The gates change in one assignment. The proposer reviews 500 jobs in a step, the latest change first. That also covers many jobs with one deadline | 0.17 s |
| A close searched 1,000,000 reports with 16 metrics for a short one | 0.11 s | A large table notes whether it was ever offered one | |
| A `Prepare`, a `Promise` or a fingerprint took its checksum | 0.07 s | That is worked out ahead, 6 MB at a time. The message waits, which the protocol sees as a delay | |
| The kernel freed its table | 0.11 s | 16 MB in each tick, or sooner if a new table needs the room | |

After the last three, no reducer used 0.09 s between two ticks during that job's close. The checksum's value is as it was, so older releases still agree with it.

**What is left.** An epoch still reads each open job once. The restarted node also resumes them in one step, and took up to 0.25 s, where it took 0.32.
A checksum that is worked out ahead is dropped if a report comes meanwhile, and the seal then takes it in one step. So does the comparison of two tables that differ, and the coverage of a table with a short report.
A result with 500,000 ranges took up to 0.15 s to send and log, and 0.09 to 0.19 s to read back for its first late report. Nothing was tried for these.

**Cost.** A large table's copy rests for 1 ms after each MB, and its checksum after each 6.

**Tests:** `tests/reducer/test_many_open_jobs.py` and `test_sealing_a_large_job.py`.
