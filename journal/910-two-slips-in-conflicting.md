# Two slips in a receipt's `conflicting`

**Found by** an independent test of recorded requests under faults, run by a model, as leads.

- A 503 that saved some of its batch left the list out. It now has it.
- A resend of a closed job's counted report was listed, if a replica that had missed the close held a rival. A replica that knows the report as counted now overrules it.

**Test.** `tests/reducer/test_refused_for_good.py`.
