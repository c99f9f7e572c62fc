# Mended damage counted as a lost disk at the next start

**Script:** `disks-mended-damage-counts-again`. **Found by** an independent test of disks, run by a model.

**How it showed.** Two pages that had long been mended made a clean restart ask for `accept-loss`.

**Cause.** The bad bytes stayed in the growing segment, whose keys a start gets by scanning it.

**Fix.** A growing segment is sealed as soon as a bad record is found in it, so its table says whose the records were. A sealed file that was cut or
deleted is accepted if all that it lost was stored again.

**Test:** `tests/storage/test_last_copies.py`.
