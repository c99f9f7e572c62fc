# The tests that changed for 0.8

An independent check, run by a model, read each change to an existing test since 0.7.0, up to `bdc7825`. It ran the old tests on the new code, and broke the code to see whether the new ones noticed.

| Found weaker | Why | Now |
|---|---|---|
| The known issue of late rivals | It was removed though it failed, and its heir paused between batches | A loop with no pause must be refused within a second. That the limit is not exact is an xfail |
| The known issue of a child and parent that both end | It was removed though it failed, since its child's thread stalls | It is an xfail again, beside a passing twin |
| Three tests of a parent's sending for its children | [A child now sends by itself](1200-a-child-waits-for-its-answer.md), so they passed with the parent broken | The child's wait is off in them |
| The seeded teams' `explain` | It allowed any `Expired` after two empty disks | Only a lost late report |
| The brief look in `test_presence.py` | Its line was dropped | It is back |

It judged all the others as strict, with two remarks. The model's `redo_undoes_close` excepts [the service's own redo in a held job](1457-the-services-redo-undid-a-close.md). And the stragglers' fleet [no longer kills an idle worker](1283-a-simulated-death-between-shards.md).
