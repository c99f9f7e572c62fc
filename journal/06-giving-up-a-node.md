# Giving up a node that holds open jobs

## The problem

[An independent check](80-independent-check.md#runs-27-to-30-on-2e7693e-what-no-run-had-covered) followed the runbook after
the loss of a machine and the restart of another. Its 28 open jobs never closed, and the dead node could not be removed.
Three rules made a cycle:

- A restarted replica waits for both others, unless one has left the membership.
- `remove` drops a node only after its jobs have moved.
- A job moves only while both other replicas vote.

Nothing was lost, but promise 5 was not kept. Two dead nodes that shared a job made the same cycle.

## Options

None differs in speed, so they were judged by what each could lose.

| Option | Verdict |
|---|---|
| Do not wait for a node that is draining and silent | One bad disk could then lose reports: the draining node is down for a moment, and another returns with an old disk. |
| **Do not wait for the nodes that `accept-loss` has given up** | Safe, but not enough alone: a node cannot drain until three others stay. Jobs would wait for a new machine, and the operator would accept a loss when there is none. |
| `recover` lists the gone nodes in the membership | The mark outlives the node's return, and then weakens every job that is still open. |
| **`recover` makes the node's slots vacant** | One ledger write for each open job. The node's own claim ends it if it returns, and no format changes. |

A vacant slot is what a move already left for its spare: blank, and held by no process. The spare would answer a pull
with nothing and count as a lost disk, so not waiting for it gives up no report. A job with a second lost disk still waits for
`accept-loss`. The price is that a node which was given up counts as a lost disk even if it returns intact, though its reports
are merged.

A job that is placed on the dead node after `recover` has an ordinary slot. If another of its replicas restarts, it waits until
`recover` is run again, and the wait says so. At first `recover` refused once the ledger ran, so an interrupted one could not be finished.

`accept-loss` used to cover every job that was open, for good, which a checker showed could lose reports to later faults. Our first
fix went by when the empty disk's process had started, and the next checker got past it with a spare that had been running all along.
It now covers a job only until any of its slots changes. So a job with two dead replicas takes two runs or more: one to give them up, and one
when its spare asks. Dating each slot's loss would save that, but needs a new field in the entry. A third checker got past
that with an emptied replica that answered before its claim had changed the entry, so a blank replica now answers only after it.

## Wrong guesses

- That the seeded simulation covered this, since it has machines that are gone for good. Its operator dropped the node from the
  membership at once, which no command does. `tests/seeded/test_given_up.py` takes the real steps, and also gives up a node
  that is only cut off.
- That vacant slots could serve `accept-loss` too. In seed 3882 of 4,000, a reducer that had not heard of the drain placed a job on the
  dead node afterwards, and that job waited. So `accept-loss` works through the membership, which covers late jobs.
- That the rule for a job whose other two replicas are gone could take in vacant slots as it stood. A draining replica would have
  given away the last disk's slot. We found that by reading, and `tests/reducer/test_catchup.py` stages it.
- That the test of `recover` covered it. That test had no open job.
