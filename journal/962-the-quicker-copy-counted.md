# Under `replicate`, the quicker copy counted whatever it scored

**Found by** a model's measurements: K19 of the list of 0.5.1's faults.

**How it showed.** One worker of three, which scored zeros 3.75 times as fast, won most of a job of 10 to 24 shards, and was not named. With rollouts
that ignore their seeds, the estimate moved by 23 standard errors.

**Cause.** The first to finish counted, and being quick goes with the score in both cases.

**Fix** (`scheduler/races.py`). Which attempt counts is settled when it is dealt: the first, unless its worker is far quicker than the typical one and
has not been confirmed. Another's record waits for that one. Rivals' scores of one shard are compared, and a job whose rivals always agree goes back to
the first to finish. The liar now wins its first shard at most, for speeds of 2 to 7 and jobs of 6 to 24 shards.

Two holes in this fix were mended later: [pairs that agreed because both were quick](972-quick-pairs-agreed-first.md), and [an outage](973-an-outage-ended-the-waits.md).

Choosing by the two scores was not built. An honest pair differs as well when seeds are ignored, and any rule on the scores biases those jobs.

**Cost.** A job's first shards, and all of them if seeds are ignored, wait for their first attempt, for up to 8 shard times. A record that waits is
not saved yet, and its worker repeats it. [The figures](967-the-scheduler-measured-for-0-7.md) have the times.

**Test:** `tests/scheduler/test_races.py`.
