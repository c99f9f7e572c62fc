# Writing the log once

## The problem

A report cost each disk 120 to 345 bytes, and the aim was 100. Its row in the log is 66 bytes and its archived copy 24. The rest had two
sources. Each new segment was filled with zeros, and each sync wrote whole pages: 272 bytes a row in commits of 20 rows.

## Reusing files

The zeros did two jobs. A write onto them needs no commit of the file system's journal, and a torn block shows as a sector of
zeros ([162](162-torn-or-rotten.md)). A reused file does the first job, but a missing sector then holds old data.

| Option | Outcome |
|---|---|
| No zeros, and no reuse | Every sync commits the journal, which all reducers share. |
| Reuse, and take any bad last block for torn | Brings back the fault that 162 mended. |
| A checksum in every sector | Tells them apart, for a call in Python for every 8 rows. |
| End every sector with its segment's number, and that number's checksum | Chosen. 1.6% more bytes. |

A bad last block is torn if one of its sectors is all zeros or has a sound stamp of an earlier segment. One flipped bit can make neither.
This also ends a blind spot of format 2, where a flip passed for a tear if the records held 512 zeros. Only the files of the
running process are reused, since their stamps are known to be lower.

Blocks are whole sectors, written with `O_DIRECT`, so a sync pads by 256 bytes on average and not by a page. A disk with larger sectors
refuses that, and gets the page cache. Stamping by slices and a join cost 35 ns a row. The stamps now stay in the buffer, and a block is one strided copy.

The log stays in format 2 until every node runs 0.5, so an upgrade can be rolled back. After that, 0.4.0 refuses it and changes nothing.

## Packing

Whole blocks are compressed, so the log need not know what a row is. On a segment from `tenfold`, in blocks of 290 rows:

| Way | Bytes a row | ns a row |
|---|---|---|
| As it is | 67 | 0 |
| zstd 1 | 23 | 194 |
| zstd -5 | 30 | 116 |
| zstd -10 | 38 | 88 |
| **zstd -20** | 48 | 67 |
| zstd -50 | 61 | 62 |
| lz4, acceleration 1 and 16 | 30, 34 | 148, 98 |

We expected lz4 to be quicker, and it was not. We first chose -5, with which all that reached a disk in `tenfold` came to 46 bytes a report, but
it was 4.3% of a reducer's CPU. CPU is the scarcer, so -20 stays.

| All that reached each disk for a report, on 4 reserved cores, one run each | Bytes |
|---|---|
| `tenfold`, 80 jobs a second for 115 s | 71 |
| The same at 70 a second for 40 s | 100 |
| `burst` | 70 |
| `staggered`, three rounds, four reducers a node | **137** |

The short runs miss the aim, or just meet it. We take the cause to be the zeros of each file's first use after a start, but did not count them apart.
These are the processes' own writes, without the file system's journal.

A burst's block of 4 MB spent 6.4 ms being compressed and 3 ms touching a new buffer, in series with its receipts. Blocks over 512 kB now go as
they are, through a buffer that is kept, unless the last such write ran under 200 MB/s. Without that exception, a disk that fell behind would
get larger blocks, and so more bytes.

## What it gained

`benchmarks/one_log.py`, three runs each in turn, on a quiet machine with a virtual disk. A bare synced write takes 110 to 150 µs there, and 45 to 58 µs of CPU.

| Rows a commit | Bytes a row, 0.4.0 | Now | p50, 0.4.0 | Now | CPU, 0.4.0 | Now |
|---|---|---|---|---|---|---|
| 20 | 272 | 77 | 374 to 421 µs | 295 to 360 | 274 to 324 µs | 229 to 264 |
| 300 | 79 to 81 | 48 | 404 to 474 | 372 to 419 | 271 to 317 | 272 to 318 |
| 3,000 | 161 to 164 | 69, then 47 | 501 to 510 | 661 to 1,160 | 696 to 752 | 597 to 1,102 |

The 69 was the benchmark's fault: its warm-up left the files half used, so it timed their first zeros. Mended, it gave 47 on another machine.
So the bytes fell and the CPU did not: compression spends what the zeros and the page cache had cost. Large commits wait longer for it. The three changes were not timed apart.

## Against the limits

A reducer at 100 jobs a second with every job, and 266 syncs a second, by `perf`, with level -5. Shares are of the reducer's CPU:

| Step | Share | Its limit |
|---|---|---|
| The kernel, for the log's thread | 5.7%, 170 µs a sync | 50 to 65 µs for the write and its flush. The rest is waking the thread, and the GIL. |
| Compressing the log | 4.3% | 0, at 95 bytes a report |
| Python, in the log's thread | 2.4% | about 0.3%, for a copy and a checksum |
| Compressing counted reports | 1.9% | see [161](161-packing-reports.md) |
| The rest of the archive: late rows, results, indexes, writes | 5.5% | see [292](292-late-rows-as-they-come.md) |

A native thread that takes blocks without the GIL might save 3%. It was not built: new segments, zeros and large blocks would still need
the Python thread, so there would be two ways to write. The scrub was left as it is, and was not measured apart.
