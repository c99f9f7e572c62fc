# The largest job's close flooded a replica that was far behind

**Found by** an independent test of the limits, run by a model: `bounds5-close-after-pause`.

**How it showed.** A node was paused while 1,000,000 reports came, and the job closed soon after. Reducers took over 4 GB, and small jobs up to 12 s.

**Cause.** With [checksums taken ahead](1262-an-epoch-and-a-seal-in-one-step.md), the emptiest replica promises first. The proposer then sent all that it lacked in one step, and the link dropped most of that.

**Fix.** A replica that lacks over 16 MB of the proposer's reports pulls them first, a slice at a time. It promises anyway if none comes for 10 s. The protocol sees only a delay, so the model is unchanged. The script's reducers now took 942 MB, and its small jobs 0.1 s, also with another node killed.

**Test:** the last of `tests/reducer/test_sealing_a_large_job.py`.
