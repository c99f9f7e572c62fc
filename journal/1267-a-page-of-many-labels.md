# A page of jobs with many labels stalled its reducer

**Found by** an independent test of limits, run by a model: `bounds5-many-labels`.

**How it showed.** A listing of 500 jobs with 3,500 labels each made small jobs wait 1.9 s.

**Cause.** Each summary was decoded once for each replica that listed it. The whole page was then decoded in one turn of the event loop, and encoded in another.

**Fix** (`reducer/listing.py`). Merging the answers reads only a status. The page is decoded and encoded with a pause after each 256 KiB. In two runs, the slowest small job took 0.4 and 0.9 s.

**Not followed up.** The test once saw a stall of 12 s when 3,000 such jobs closed together on a loaded machine.

**Test:** `tests/reducer/test_listing.py`.
