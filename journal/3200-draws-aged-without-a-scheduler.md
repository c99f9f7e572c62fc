# Draws aged while their task had no scheduler

**Found** by an independent test of the scheduler under faults, run by a model (`draws-lost-zone-ages-draws`).

**How it showed.** A zone took the matcher and its workers. Draws of 1.5 s were listed at 10 s, and a true 0.5 came out near 0.

**Cause.** A new matcher or host took the last one to have stopped just before it began. Both begin only when a worker calls.

**Fix.** A matcher gives no time for a run that it never heard, and the host uses that run's last message. Each write of checkpoints says how far the job was watched, which workers had fallen silent, and how long each slot waited between draws. A later host reads that. A stalled matcher and a bare request for work no longer add to an age. The script then listed 1.9 s for a true 2.1 s.

**Test.** `tests/scheduler/test_ages.py`.
