# A conviction stalled the lab

**The problem.** In [the first whole lab](5361-the-main-job-and-the-lab-on-separate-machines.md), the rate fell from over 20,000 draws a second to between 6,000 and 8,000 for about 20 s, again and again.
The dips matched the convictions. A ban by hand did the same, and took 10.6 s. A worker of a large fleet has run rollouts of hundreds of open jobs.
Its verdict redid all of them at once, and the leader read each one's whole table again. No smaller run had shown that, since its cost grows with the open jobs times their size.

Each row below is one run of `lab --seed 41 --hold-s 300 --drain-s 0`, with three nodes on 12 cores of a machine of 32. Each adds to the row above.
The first row was on separate machines, so it is only a rough base.

| Change | Scores a second | Running | The nodes' cores | The wait for the service in s, at the median and p99 |
|---|---|---|---|---|
| None | 17,983 | 347,530 | 3.8 | Not split; the whole p99 was 33 |
| A reducer asks for a redo every 0.1 s, smallest job first. C finds the rows that a redo may void, and only those are read | 21,146 | 406,000 | 2.95 | 0.26 and 34.5 |
| A gate answers each frame once. An ended job is weighed without copying all records | 20,230 | 389,000 | 2.83 | 0.14 and 18 |
| A conviction's redos come one a second, so one redo serves several verdicts. A ban keeps the quick pace | 21,676 | 416,000 | 2.72 | 0.16 and 16 |

Convictions fall at other moments in each run, so differences of a few percent in the rate are noise. These effects were measured alone:

- One answer a frame cut a gate's writes from 2,650 to 720 a second, and its reads from 1,060 to 620. Before any conviction, the nodes fell from 2.04 to 1.7 cores.
- Copying the records had been 13% of the leader's samples.
- One pass that weighed all open jobs held the leader for 1.5 s, which is long enough to lose its place. It now weighs a few jobs in each turn.

A slow redo is safe, because a job cannot close against a verdict that it has not obeyed.

**Rejected: sending the leader only the rows that a redo changed.** It would remove most of the reading, but it adds a message to the protocol, and so needs the model first.

## What still stands in the way

- **CPU** is 125 µs a rollout, against a target of 100. The nodes take 1.5 cores until the first jobs close and the first convictions come, and 2.72 over the hold.
- **Latency.** The longest waits had three causes. After a takeover, the leader has only 128 of a job's lengths, so it gives up overdue draws late.
  Jobs are held while workers look broken. And a conviction sends a job's rollouts back to the queue.
- With many verdicts, `clippool workers` scans the archives, at 15 to 19% of the CPU for 10 s.
