# Open: what disks and recovery still cannot do

The first is open, and has a test in `tests/known_issues/test_storage.py`.

**A node that restarts while another is down waits.** No fix keeps the promises. Take nodes A, B and C, with C down. In one history, A restarts on its
own disk. In another, B was cut off while a report was saved on A and C; then C went down, and A came back on a copy of its disk from before that report.
A and B hold the same bytes in both. If they go on in the first, they go on in the second, and close the job without a saved report, with only one
bad disk. The ledger's members are in the same position. Only a witness that A's disk cannot take back with it tells the two apart. A running supervisor is
one, which is why a reducer's own restart does not wait.

**Late reports that vanish from every replica at once** are now [called lost](930-late-reports-lost-whole.md).

**A lost disk beside a slot that has changed hands twice** now [needs no operator](934-a-slot-that-changed-hands-twice.md).

**etcd 3.5** has [been run](935-etcd-3-5-was-never-run.md), and later ones are refused.
