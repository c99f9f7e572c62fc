# Two stalls of the ledger

**A dead member's alarm.** etcd refuses writes while any member's alarm of a full ledger is on, and only that member's node turned it off. A member with room now also turns off the alarms
of members that do not answer. It leaves a live one's, or the two would take turns while the file grew. Test: `test_the_alarm_of_a_member_that_is_down_does_not_stop_writes`.

**A burst of labels.** Amendments already shared transactions, but on a busy machine 800 at once still gave another team 503. We first guessed that telling each peer of each change was the cost.
A sampling profile showed that each call raised the barrier against earlier releases for itself, until the first had returned. They now share one try.

| Three clusters on three cores | 800 labels | A reducer's memory | The other team's failed calls |
|---|---|---|---|
| Before, three runs | 13 s | 238 to 293 MB | 12 of 43 |
| After, six runs | 1 to 3 s | 145 MB | 0 of 39 |

Test: `test_a_first_burst_of_amendments_raises_the_barrier_once`.
