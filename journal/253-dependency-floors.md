# The declared floors had never been run

`make test-floors` pins every dependency at its floor, and runs about 540 tests in under a minute. They include a restart from stored
data, since a fresh cluster did not show the fault in numpy. CI runs it last.

| Package | Was | Is | Found |
|---|---|---|---|
| numpy | 2.0 | 2.0.1 | `isin` overflows on uint64 past 2**63, as job keys are. 2.0.1 does not. A floor is simpler than avoiding `isin` for good |
| google-crc32c | 1.5 | 1.8 | On Python 3.11, 1.5.0 did use C, so the run alone would not have shown it. It has no wheel for 3.12 or later, and 1.7.1 none for 3.14 |
| typer | 0.16 | 0.17.5 | With today's click, a missing argument became the job id `None`. It also loaded `rich` at every start. Versions between the two were not tried |
| xxhash | 3.4 | 3.4.1 | 3.4.0 was withdrawn |

Only direct dependencies are pinned, and only on the Python that runs CI.
