# A start needs clearance

**Problem.** [A lab](3072-the-lab-at-the-end-of-0-11.md) counted 700 reruns that `redrawn` did not list. Only an attempt's first start was saved ahead. Its slot then ran on whether or not anyone heard it,
and a host skips news that has waited 4 s. We had called this a limit.

**Reproduced** in virtual time (`tests/scheduler/test_clearance.py`), with a host that falls behind, workers that are cut off, and a host that saves nothing and then dies. 20 of the 24 cases had unlisted reruns.
That showed a second fault, which biases the estimate. The one draw that was listed had ended unheard, but was aged until its worker died: 22 s, where no draw took over 6.
A host that has skipped news now ages no draw until its workers have had time to repeat that news.

| Option | Verdict |
|---|---|
| Skip no news that has scores | Not built. A host that is behind could not catch up, and it does nothing for a worker that is cut off |
| A worker stops starting after half a second with no answer | Not built. The starts of that half second stay unlisted |
| List the whole rest of every lost attempt | Not built. With 20 rollouts a shard, `redrawn` would be about ten times too high |
| Clear the next start once the host has heard the last score | Built. A later host must then list one more draw for each slot: 11 in a test where 6 were running |
| **Clear it once that score is saved, and hold the answer until then** | Chosen. Exactly the running draws are listed |

Brief draws cannot wait for an answer each, so they get a window, all of which is listed if their worker is lost. We had believed that this would make intervals 2 to 4 times as wide.
That holds only if such draws are *unknown*. Whether they were dropped does not depend on their outcomes, so they are listed as censored at the least age, and their reruns count in full.

**Wrong on the way.** A job's first draws to end are its briefest, so a window that could only grow listed 22 draws where 12 ran. And a copy that never waited overtook a first attempt that did, while starts were
worked out from lengths alone. They now include the waits.

**The price.** A worker that is cut off, or whose cluster is down, now idles once its running draws end. Under `parity` it runs on.
