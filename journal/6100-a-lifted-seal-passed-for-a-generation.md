# A lifted seal passed for a generation

**Found by** an independent test of a record of calls under faults, run by a model. The script is `history-extended-job-stalls-for-good`.

**How it showed.** A job's deadline was extended while one replica was cut off. That replica came back, sealed the job for its old deadline, and lifted the seal. After the next change of leader, the job saved no score ever again.

**The cause.** A lifted seal is a decision, and is listed among the job's redos. A new leader took the length of that list for the generation. It wrote one generation ahead, and the replicas asked it to retry for ever.

**The fix.** `protocol/reports/generations.py` says which decisions begin a generation. The other places that counted for themselves now call it.
The generation is not sent in a claim's answer, since a replica of 0.16 would not send it, and the answer has the decisions anyway.

**The test** is `test_a_lifted_seal_begins_no_generation_for_the_next_leader`. Without the fix, the leader reads generation 2 for 1.
