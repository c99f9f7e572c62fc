# A default spool in place of the lines to ancestors

**Problem.** A report that no node had answered was lost if its process and all of that one's ancestors ended ([1200](1200-a-child-waits-for-its-answer.md)). The
mechanism around that limit had 19 entries here. It passed descriptors to children through a private field of `multiprocessing`, wrapped `Process.terminate` and `kill`, and
loaded the client from a fork's hook. Two processes could own one report, so it needed withdrawals, held receipts and stand-in clients.

## The design

Each process appends its reports, and then their outcomes, to one file in a folder that its program shares. Nothing is synced. Ancestors read those files. The file is the only account:
a child owns it while it holds its lock, and afterwards an ancestor sends what is open and appends the outcomes. For a living child that stands still, the ancestor sends copies and writes nothing.
So nothing is ever taken back, and `Sender` no longer knows of children.

| Choice | Rejected, and why. None of these was built |
|---|---|
| One file for each process | One for each reporter, as the named spool has. Pools often open a reporter for each task, and a parent would poll 100,000 files |
| The file is opened for each append | A kept descriptor. A daemon closes and reuses descriptors, which is why the lines checked an inode at each write |
| The appends keep the GIL, through `ctypes` | `os.write`. The named spool shows its cost below: 22 ms a report beside a thread that computes |
| A process joins the folder in its environment only if its own parent put it there, and it is a fork or a pool's worker | Joining always. A launcher or test runner that imports `clippool` would then send its commands' leftovers unasked |
| A child's token is masked with a key that is only in the environment | A plain token, which would stay in `/tmp` after a crash. No token at all, so that a parent with no client could send nothing |
| A child's call still waits up to 2 s for its answer | Returning once the file has it. After a SIGTERM to the whole group, reports would need a person where they now need none |
| Refused and late reports are not kept | Keeping them, as a named spool does. Most jobs have stragglers, so most clean exits would leave a folder |

## Cost

`python benchmarks/report_cost.py`, medians of five runs, on four cores that also ran three nodes. Microseconds for each report, in the caller.

| | No spool | Default | Named, synced |
|---|---|---|---|
| One by one | 8.5 | 21.9 | 396 |
| `report_many` of 200,000 | 0.21 | 0.28 | 0.25 |
| Beside a thread that computes | 21 | 59 | 21,800 |
| In a pool's worker | 17,700 | 18,000 | 406 |

We had guessed 1 or 2 µs, from timing a bare append. The 13 µs also hold the open, the close, the encoding and the outcome's entry.

## What is lost

A parent that has only imported `clippool` has no thread. It sends a killed child's unsent reports when it makes a client or exits, and not within half a second. Starting a thread at the
first child needs the patch, or a fork's hook, which deadlocked in [1009](1009-finds-in-the-new-lines.md). And a parent that calls `os._exit` just after a pool, in an outage, leaves the reports to
`clippool resend`. The wrapped `terminate` waited 2 s for them and then lost them.

**Tests:** `tests/client/test_default_spool.py`. The tests of the line's framing and of the two patches went with them. Their promises are there: torn writes, and a program that ends just after its pool.
