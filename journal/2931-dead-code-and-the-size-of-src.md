# Dead code, and the size of `src/`

## The question

Apart from new features, `src/` was to end smaller than in 0.9.0 (`ac6baf46`). It did not, by any measure that can be taken from the files.

The table counts lines. Renames are followed with `git diff -M40%`. The last column is the growth of files that are in both releases. A file that moved
between packages is charged to its new one, so only the total is exact: `analysis` took about 900 lines from `client`.

| Package | 0.9.0 | 0.10.0 | Now | In new files | In deleted files | Growth of the rest |
|---|---|---|---|---|---|---|
| (top) | 946 | 343 | 349 | 233 | 873 | +43 |
| analysis | 0 | 2,582 | 2,613 | 1,691 | 0 | +922 |
| cli | 2,905 | 4,292 | 4,323 | 820 | 0 | +598 |
| client | 6,079 | 7,102 | 7,228 | 1,994 | 689 | -156 |
| coding | 102 | 116 | 116 | 95 | 81 | +0 |
| dispatch | 1,330 | 2,468 | 2,503 | 1,234 | 0 | -61 |
| formats | 4,336 | 6,205 | 6,223 | 3,594 | 1,949 | +242 |
| inspect | 0 | 1,345 | 1,345 | 1,345 | 0 | +0 |
| ledger | 762 | 1,058 | 1,064 | 227 | 0 | +75 |
| migration | 1,026 | 1,026 | 1,026 | 0 | 0 | +0 |
| model | 2,055 | 3,336 | 3,449 | 947 | 0 | +447 |
| node | 3,621 | 6,417 | 6,478 | 2,129 | 47 | +775 |
| pooling | 3,814 | 6,506 | 6,900 | 2,264 | 0 | +822 |
| protocol | 8,570 | 11,441 | 11,702 | 2,193 | 206 | +1,145 |
| record | 0 | 630 | 630 | 630 | 0 | +0 |
| reducer | 5,353 | 6,498 | 6,849 | 865 | 0 | +631 |
| scheduler | 3,895 | 8,769 | 9,169 | 7,904 | 2,828 | +198 |
| server | 5,620 | 8,697 | 8,775 | 2,127 | 0 | +1,028 |
| simulate | 7,694 | 11,060 | 11,078 | 2,754 | 0 | +630 |
| stopping | 748 | 792 | 808 | 0 | 0 | +60 |
| storage | 4,482 | 4,913 | 4,920 | 89 | 0 | +349 |
| wire | 423 | 753 | 775 | 230 | 0 | +122 |
| worker | 1,181 | 2,263 | 2,321 | 1,187 | 0 | -47 |
| All | 64,942 | 98,612 | 100,644 | 34,552 | 6,673 | +7,823 |

Take every new file for a new feature, and give credit for every deleted file. That is generous, since the new files of `scheduler` and `formats` are partly
rewrites of the deleted ones. The source is then still 1,150 lines larger. New features also added lines to old files, and nothing separates those, so
this does not show that the old features grew either. [A sample of lines](3095-a-newcomers-reading.md) estimates that.

## The search for code to delete

| Search | Found |
|---|---|
| vulture, on `src/` alone | One unused method. The rest are callbacks, registered rules and public names |
| Every method and attribute, by the receiver's type as mypy infers it | One more method, and one attribute |
| Functions with the same syntax tree but for local names | One pair, of one line each |
| Runs of four or more identical lines | Imports, Typer's options, signatures, and the blocking twins of `async` code |
| Optional parameters that no call passes | One, apart from the public API |
| Cycles among modules, with lazy and typing-only imports, by grimp | None. It shows `pooling/chain.py` importing its own package, but that import is of the C module `_chain` |

The two methods and the attribute are gone. `Append.is_trickle` is unused too, but stored logs hold it by position. `simulate/senders.py` keeps a sender for
release 0.3.0, which the comparisons in `docs/performance.md` need. A run of the whole suite under coverage might find dead branches, and was not made.
