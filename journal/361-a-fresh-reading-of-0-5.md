# A fresh reading of 0.5.0

## The problem

The release set out to make the manual enough for a new reader, the folders easy to choose between, and the comments readable without this
journal. A model that wrote none of it tried each, briefly, at `dd68bff`.

## The manual alone

Each release was installed with `pip install` from a fresh clone, in a new environment.

| Task | Outcome |
|---|---|
| The README's job, with its code as printed, on `clippool up` | Ran. It names `w3`, closes at 99.5% coverage, and finds rc2 higher by 0.066. |
| The example in `docs/guides/stopping.md` | Stopped at 100 of 2,000 shards. |
| Three loopback nodes of 0.4.0, upgraded one at a time | An open job took reports from the 0.4.0 SDK after each restart, and closed whole. A closed job kept its bytes. A job with a goal then ran. |
| `clippool up` of 0.4.0, and then of 0.5.0, in one folder | The open job carried on. |

The manual failed in two places, and both are mended. No page gave the command that runs a node without systemd, or the ports of nodes on one
machine: those came from `--help`. And no page said how to upgrade a cluster from `clippool up`.

The systemd steps, TLS, and the backup before an upgrade were not tried. No load ran during a restart.

## Five likely changes

Each folder was chosen from the file names, before the table in `docs/design.md` was read. All five agree with it, and with the modules' own notes.

| Change | Folder |
|---|---|
| Back up a slow shard sooner | `scheduler` |
| Read another harness's logs | `formats` |
| Change the interval's formula | `pooling` |
| Use another boundary for the looks | `stopping` |
| Refuse jobs earlier in a surge | `protocol` |

## Names and comments

The comments and docstrings of `stopping` and `dispatch`, and nearly all of those of `pooling` and `scheduler`, were read apart from their code. So were about
half of the lines of comment that were newest elsewhere, from `cli` to part of `protocol`. None that was read refers to the journal for its meaning.

27 were riddles, and are rewritten. Most gave a reason and left out what the code does, such as "Workers that all differ accuse nobody."
Three names changed: `HOPE` is `EARLY_Z_SCALE`, a look's `QUORUM` is `MIN_LOOK_COVERAGE`, since a quorum is of replicas, and
dispatch's `MAX_LOOKS` is `MAX_READS`.

A search for repeated code in the changes since 0.4.0 found three pairs of 6 to 8 lines, alike only in shape, so nothing was merged. No Python source
file is over 430 lines. The changed tests are in [81](81-changed-tests.md).

## Not mended

- **`pooling` is still terse.** `bound.py`, `trust.py` and `doubts.py` need `docs/internals/estimator.md` open beside them. Their terms, such as neighbour,
  side, witness and reading, are defined, but in other files. Many docstrings there and in `scheduler` still give only the reason.
- **"Look" has two meanings:** a planned test of a goal, and a read of a job (`Jobs.look`, `reducer/looking.py`, `cli/looking.py`).
  "Doubt" has two as well: a result's, and a worker's CUSUM. So has "leeway", in admission and in hedging.
- **Files share names across jobs:** `scheduler/order.py` orders jobs and `stopping/order.py` shards, and `scheduler/share.py` is beside `shared.py`.
- **`protocol/admission.py` and `capacity.py`** were being changed. "Jobs that get in together close together" misreads, "`refusal` does for its own" is
  cut short, `STEP` and `_agreed` say little, and `refusal` also charges the buckets, which its name hides.
- **Nothing in the manual says how to see that an upgrade has finished.** `clippool cluster` shows no node's release.
- `protocol` has 40 files and `pooling` many tuned constants. The Python source is 45,000 lines, so it grew in this release.
