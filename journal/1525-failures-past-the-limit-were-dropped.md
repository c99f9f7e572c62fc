# A failure past the limit of 100,000 got 202, and was not kept

**Found by** an independent test of limits, run by a model: `bounds5-failures-past-100000-dropped`. [1263](1263-mended-shards-kept-their-failures-places.md) left this part open.

**How it showed.** While 100,000 shards were failed and missing, another's failure was dropped. It was not listed even once all the others had reported.

**Cause.** A job's failures travel in one message, so their number has a limit, and a replica kept no more than travel.

**Fix** (`protocol/failures.py`). The others wait, with their texts cut, and take the places that come free. One shard's can be read meanwhile.
A checkpoint or a donation has them with their slice of the job, so no message grows by more than a slice's.

**Measured.** On three real nodes, 110,000 shards failed, a node restarted, and 100,000 reported. The job then listed the other 10,000.

**Cost.** Memory for at most one failure of each shard. It is not counted in admission.

**Still open.** A result is one value, and lists only 100,000. If a job closes with more failed and missing shards, the others are only listed as missing. Failures in slices beside the result were not tried.

**Tests:** the last two in `tests/reducer/test_many_failures.py`. The open case is in `tests/known_issues/test_bounds.py`.
