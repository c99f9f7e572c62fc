# Brief draws were aged past their ends, and past a wave

**Found** by an independent test of the promises, run by a model (`record-wave-ages-draws-past-death` and `record-ended-draws-aged-after-cut-link`).

**How it showed.** A wave took a fleet that had just been idle, or one whose news was being lost. Its draws of under a second were listed as 0.2 s or more too old, and passed for slow outcomes. Estimates were off by 3 to 7 standard errors, and intervals missed.

**Cause.** A draw was aged for as long as the matcher thought that its worker had lived. That adds half of the worker's usual gap between messages, which still held the 2 s gaps of its idle time. It also assumed that the host had heard all that the worker said, and at once.

**Fix.**

- An age goes from the last message that reached the job, at the time when the worker sent it, by the worker's own clock.
- The worker is taken to have lived on only until one of its draws would likely have ended. So about one end a worker can be missed, whatever the gaps were.
- A host's watch names a worker as soon as its news is overdue, and no longer after 1.2 s.
- A worker repeats an unconfirmed score as soon as it repeats other news. It had waited a second.

**Tried.** The second point without the first. A message that was held up by a cut link, and came after it healed, still aged the draws that it did not name.

**Test.** `tests/scheduler/test_ages.py`.
