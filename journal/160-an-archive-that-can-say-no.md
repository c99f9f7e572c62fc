# An archive that can say "no such job"

## The problem

Results left etcd for the replicas' own disks. A replica is asked about every new id, and its "I have no such job" is a vote:
two false ones let a closed job be accepted again, with another result. So an absence needs verifying as much as a value does.
It must also hold ten million jobs, and search them.

## Options

| Option | Absences | Outcome |
|---|---|---|
| SQLite, with a checksum on each value | unchecked | built: `experiments/sqlite_archive.py` |
| The same, each row naming the next key, as in DNSSEC | checked for the key; not in the search indexes | not built: one more random write a job, on top of the costs below |
| RocksDB or LevelDB | checked | not built: a large native dependency, whose compactions would rewrite 60 kB values that expire in order anyway |
| Append-only segments with an index in memory, as in Bitcask | checked: the index is made of verified bytes | chosen |

With a million jobs, on a machine that other work kept overloaded (so compare the columns, not the figures):

| | SQLite | Segments |
|---|---|---|
| Single flips in the index of keys that made a stored job absent, with no error | 130 of 300 | none, with a flip in every byte of every file |
| Looking up a new id | 7.5 µs, and it lets go of the GIL | 1.5 µs |
| Storing a job with its reports, CPU | 568 µs | 400 to 430 µs |
| Storing a result alone | 117 µs, 88 of CPU | 60 µs, making the job included |
| A search for a rare label | an index: not timed, surely faster | 32 ms |
| Code | perhaps 400 lines | 1,560, with repair's hooks |

The first row decided it. The price is the code, and 16 bytes of memory a job. Since the files sit behind six calls (`Folder`),
the seeded simulation runs the real archive on files in memory, and there is no twin to keep true.

## Details that mattered

- **Headers are stored twice.** With one copy, a flipped bit in a key of the newest segment loses track of a job, and the whole
  disk then counts as blank. With two, it costs 36 bytes a record and nothing else.
- **The durable length is written after the sync, and is not synced itself.** It tells rot from a torn write without a second
  fsync. It is stale only after a power cut, and then the log's copy of `sequence` covers the gap.
- **Search has no index,** only a file of hashed terms for each segment, and the segments' ranges of time. Listing is then as quick
  as the segments are short in time. So repair copies in the donor's order, and the migration sorts by time, not by key.

## What was wrong at first

| Guess | Found by | Fix, and its gain alone |
|---|---|---|
| Comparing ranges of keys is cheap enough to do routinely. | A restart with ten million jobs took 7.8 s. | A running digest for each partition goes first: 3.7 s. |
| Listing would not notice the size. | 17.0 ms against 11.6. | The growing segment's table is kept packed, and only the top of it is sorted: 13.8 against 12.7. (Two changes, measured together.) |
| Results should be compressed. | An empty disk took 78 to 82 s a million; making a decompressor was the top of the profile. | Those under 4 kB are stored plain: 49 to 54 s, for 1.8 kB in place of 1.06. The machine's load fell from about 95 to 65 between the runs, so the gain is less than it looks. |
| Late reports are rare, so rewriting a chunk of them will do. | Under load a job gets 20, one at a time, at 250 µs each: five times its pooling. | A chain of appended records, with no numpy and no compression: 21 µs. |
| A scan may stop at the first bad header, since peers have the rest. | Reading the trial in which a page rots on every node. | It searches on for the next header. |
| The scrub is soon enough. | The checker: a node was healthy with its three newest results rotten, and with its folder deleted. | A start checks the newest, any rot starts a repair, and files are checked twice a second. |

The figures for opening, searching and ten million jobs in `docs/internals/storage.md`, and its smallest backup, were taken while results were still compressed.
