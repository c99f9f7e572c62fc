# One native module: copying rows into cells

## The problem

All open jobs share one flat table, so that a frame costs the same few array operations whatever its number of jobs.
"Few" was about forty. Under the steady load a replica gets some 36 thin frames for one job, all on the path to its result,
and under `tenfold` the merge was 10% of a reducer's time.

## Options

`python experiments/numpy_intake.py`, median microseconds for a frame, with warm caches and 2,000 open jobs:

| Rows | numpy, its fast path alone | C |
|---|---|---|
| 1 | 26 | 7 |
| 20 | 29 | 5 |
| 200 | 67 | 11 |
| 2,000 | 300 | 109 |

The limit is one cache miss for each row. A report and its stamp fill one 64-byte line, and whether a cell is taken is a
byte in a small array of its own. C fetches 64 lines at a time, and takes about 50 ns a row.

The C is about 120 lines, and decides nothing. A row that does not match its job's gate goes back to Python, which says why. So does
a row whose cell is taken, and Python chooses between them. Those rivals wait until the job's table is next read: 2% of
reports are repeats, so judging them at once put a second forty calls into nearly every frame.

## Also tried

- **Workers' names.** Building each job's dict of 1,000 names was 11% of an overloaded reducer's time. The jobs of one fleet now share
  a dict, which may have a quarter more names than the job needs. It no longer shows in the profile.
- **`ascontiguousarray` before `tobytes`,** to drop the stamps: no faster (16 us for 2,000 rows either way). A view with
  one opaque field takes 8.
- **Compressing frames** was not built. Writing frames to sockets and the log is about a sixth of a burst's CPU, and a row
  is 64 bytes where 0.3.0's was about 20, so it is the next thing to try.
