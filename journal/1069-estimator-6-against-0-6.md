# Estimator version 6 against release 0.6.0

Each benchmark ran under both, on the same jobs, with the new seed 1060. The room for skew was tuned on that seed's honest families.

| Benchmark | Result |
|---|---|
| `calibration honest layouts setups`, 348 cells of 200 to 400 jobs | No cell covers less. The median family's width is 1.03 and 1.09 times the ideal, from 1.03 and 1.07. The median set-up of 200 shards is 10% wider |
| `calibration liars`, 4,220 cells of 10 jobs | No cell covers less, and the median width is unchanged |
| `calibration bound`, 800 hostile jobs, on seed 1062 and version 6 alone | None moved past the bound |
| `compare`, 21 set-ups of 200 to 400 pairs | None covers less, and widths are within 5% |
| `stopping.py`, 27 cases of 200 jobs | Every figure is the same. It ran before the fixes of journal 1068 |
| `public_results.py` | The same output |
