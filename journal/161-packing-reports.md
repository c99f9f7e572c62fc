# Packing the counted reports

A job of 2,000 reports is 112 kB of rows and 20 kB of names. The aim was under 0.3 ms of CPU a job, and no more disk than
0.3.0's 89 kB. `experiments/report_encodings.py` stores 500 jobs each way through the real archive, five times in turn. The
figures are medians of the whole cost, the result and the file system included, on a busy machine.

| Way | Pass or fail | Smooth scores |
|---|---|---|
| As they are | 285 µs, 134 kB | 306 µs, 134 kB |
| Constant columns dropped | 239 µs, 86 kB | 250 µs, 86 kB |
| Rows, zstd -5 | 394 µs, 37 kB | 527 µs, 68 kB |
| Columns, zstd 1 | 469 µs, 27 kB | 573 µs, 56 kB |
| **Columns, zstd -5** | 409 µs, 37 kB | 461 µs, 62 kB |
| Columns, zstd -50 | 304 µs, 71 kB | 392 µs, 83 kB |
| Constants dropped, zstd -50 | 349 µs, 67 kB | 378 µs, 81 kB |

Only dropping constant columns meets both aims, and it would pass 89 kB as soon as reports name their samples. We chose zstd and
**miss the CPU aim**. The extra 0.17 to 0.21 ms runs without the GIL, beside the event loop, and is under a tenth of what pooling
the job costs. It saves 28 to 57% of the disk for 90 days, and of every copy and backup. At 400 jobs a second that is 8% of a core
against 0.8 to 1.7 TB a day on each replica.

Two guesses were wrong. Columns were meant to make the files much smaller, but they mostly make smooth scores quicker. And reusing
the compressor, which halves the cost of packing a result by itself, made no difference that we could see in the whole.
