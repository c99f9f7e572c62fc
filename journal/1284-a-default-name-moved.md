# A banned worker came back under its neighbour's default name

**Found by** a model's reading of the manual's caveats. [974](974-verdicts-spread-to-sound-workers.md) left it open.

**How it showed.** A machine ran one worker for each GPU. After a restart in another order, the broken one had a clean name, and a sound one had the ban.

**Cause.** A default name's number was the lowest that was free.

**Fix** (`worker/names.py`). An empty file in the temporary folder says which tasks and devices last had each number, and a worker tries its own first. No verdict spreads, and no name changes its form.

**Still open,** for workers that are started alike, or once that folder is emptied. The two histories are in 974.

**Test:** `tests/worker/test_shard_functions.py`.
