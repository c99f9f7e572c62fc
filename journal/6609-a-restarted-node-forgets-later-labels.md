# A restarted node forgets later labels for a moment

Found by an independent test of the core under faults and load, run by a model, on 0.16.0.

## How it showed

In a record of five nodes, one that had just rebooted listed no job by a label that 13 jobs had been given 20 s before, and did not say `partial`. Another gave a job's submitted labels in place of its new ones.
A client that polled a real node through six restarts got six such listings and six such labels. A cancel by label is safe, since it reads the ledger first.

## The cause

A reducer serves calls before it has read the amendments from the ledger. Neither `read_labels` nor `JobLister._page` looks at `are_read`, and the latter drops each job whose labels, as it knows them, do not match.

[A test](../tests/reducer/test_restarted_labels.py) failed before the fix. It covers only the read of labels.

**Fix.** Until it has read them, a reducer answers 503 to a listing and to a read of labels.
