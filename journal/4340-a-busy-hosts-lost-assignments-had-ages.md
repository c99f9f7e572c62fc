# A busy host's lost assignments had ages

**Found** while mending entry 4011, which an independent test of the promises, run by a model, had found (`record-undelivered-draws-get-ages`).

**How it showed.** In virtual time, a host with quiet attempts was lost just after some of its assignments. A wave took their workers up to 5 s later. Draws that never began were listed with ages of 2 to 4 s, where real ones took 0.3 s.

**Causes.**

- A quiet attempt is not told of, so the new host took its worker's other news to mean that it was running. It asked for a denial only after 5 s of silence.
- The old host named an assignment as unarrived only after 2.5 s, when even a quiet attempt's news is late. But one that was never heard of is not quiet.

**Fix.** The new host asks in its answer to the worker's first news, and again until it knows. That answer does not pass the matcher, which may have moved too. The old host names an assignment as soon as its first news is late.

**Rejected.** Listing such draws as unknown. That would also take the ages of the quiet draws that really run, which are the slow outcomes.

**Cost.** After a move, a worker may tell of its attempts twice. Each watch of a busy host passes over the attempts that it has not heard of for 1.3 s.

**Left, since two histories look the same.** In one, an assignment is lost, and a wave takes its worker a second later. In the other it arrives, and its draw runs until that wave. A draw's first news is not yet due, so the host gets the same messages in both.
The draw is listed with an age of up to 1.3 s, or 2.3 s if its news may be lazy. Giving it none would favour quick outcomes in every ordinary wave.

**Test.** `tests/scheduler/test_ages.py`, and `tests/known_issues/test_lost_draws.py` for what is left.
