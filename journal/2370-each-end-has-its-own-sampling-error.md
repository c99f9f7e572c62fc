# Each end has its own sampling error

**Problem.** The room for unknown draws was added to the margin of the reported scores, and entry 2231 suspected that this was too little. If every crash hides the worst score, the truth lies at the very end of
that room. The number of crashes is itself chance, and stand-ins show none of it. In 45 kinds of job, `interval` covered as little as 71%, `interval_these_tasks` 54% and `compare` 57%. They were under 93% in 15, 26 and 24 kinds.

**Choice.** Each end is read again with every unknown draw at that extreme, and gets the larger of the two margins. It is never the smaller, since the truth need not be at the extreme.
For these tasks, only the variance within tasks grows. If a share s of a report's scores moves its mean by d toward an end that lies D away, their variance grows by at most 2Dd - d² - d²/s.
That needs no list of scores. The first look of `rank` adds the same term. No other design was built.

**A mistake on the way.** That added variance first had the degrees of freedom of the reports that claim a precision. Where every stand-in passes there are none, so Student's t was 12.7,
and one interval was 0.0285 wide in place of 0.0132.

## Figures

`python -m benchmarks.unknown_draws`, with 400 jobs a row. Before is on the seed 2370, and after is on 2373, which had not been looked at. Each cell has the coverage, and the median width as a share of the range.
Only one end can miss by much here, so 97.5% is nominal.

| Jobs | `interval` before | After | These tasks before | After | `compare` before | After |
|---|---|---|---|---|---|---|
| 200 x 1, every failure crashes, 1%, even | 100.0%, 0.0282 | 100.0%, 0.0356 | 100.0%, 0.0250 | 100.0%, 0.0304 | 100.0%, 0.0396 | 100.0%, 0.0561 |
| 200 x 1, every failure crashes, 10%, even | 82.5%, 0.1182 | 99.2%, 0.1502 | 82.5%, 0.1150 | 97.8%, 0.1444 | 75.5%, 0.1296 | 99.8%, 0.1705 |
| 200 x 1, every failure crashes, 40%, even | 72.5%, 0.4232 | 96.8%, 0.4665 | 67.2%, 0.4200 | 96.8%, 0.4648 | 67.2%, 0.4346 | 96.8%, 0.4797 |
| 200 x 4, every failure crashes, 1%, even | 100.0%, 0.0282 | 100.0%, 0.0296 | 88.0%, 0.0138 | 96.8%, 0.0179 | 100.0%, 0.0396 | 100.0%, 0.0413 |
| 200 x 4, every failure crashes, 1%, gathered | 100.0%, 0.0282 | 100.0%, 0.0315 | 95.0%, 0.0138 | 99.2%, 0.0151 | 100.0%, 0.0396 | 100.0%, 0.0470 |
| 200 x 4, every failure crashes, 10%, even | 96.0%, 0.1169 | 99.5%, 0.1278 | 67.2%, 0.1025 | 96.8%, 0.1210 | 92.5%, 0.1283 | 99.5%, 0.1406 |
| 200 x 4, every failure crashes, 10%, gathered | 86.5%, 0.1182 | 99.0%, 0.1424 | 67.0%, 0.1038 | 97.8%, 0.1166 | 80.8%, 0.1296 | 99.2%, 0.1584 |
| 200 x 4, every failure crashes, 40%, even | 85.8%, 0.4169 | 99.0%, 0.4398 | 55.5%, 0.4025 | 98.5%, 0.4361 | 79.8%, 0.4283 | 99.0%, 0.4543 |
| 200 x 4, every failure crashes, 40%, gathered | 73.0%, 0.4182 | 99.0%, 0.4567 | 61.0%, 0.4038 | 99.0%, 0.4235 | 68.5%, 0.4296 | 98.5%, 0.4704 |
| 200 x 20, every failure crashes, 1%, even | 100.0%, 0.0283 | 100.0%, 0.0283 | 75.2%, 0.0109 | 97.2%, 0.0132 | 100.0%, 0.0397 | 100.0%, 0.0399 |
| 200 x 20, every failure crashes, 1%, gathered | 100.0%, 0.0274 | 100.0%, 0.0315 | 71.5%, 0.0100 | 95.8%, 0.0122 | 100.0%, 0.0388 | 100.0%, 0.0464 |
| 200 x 20, every failure crashes, 10%, even | 100.0%, 0.1184 | 100.0%, 0.1189 | 61.8%, 0.1010 | 97.2%, 0.1091 | 100.0%, 0.1298 | 100.0%, 0.1321 |
| 200 x 20, every failure crashes, 10%, gathered | 86.0%, 0.1167 | 99.5%, 0.1385 | 58.8%, 0.0993 | 98.2%, 0.1064 | 80.8%, 0.1281 | 99.5%, 0.1546 |
| 200 x 20, every failure crashes, 40%, even | 99.2%, 0.4179 | 99.2%, 0.4201 | 54.5%, 0.4005 | 97.2%, 0.4158 | 97.0%, 0.4293 | 99.8%, 0.4367 |
| 200 x 20, every failure crashes, 40%, gathered | 71.2%, 0.4158 | 97.5%, 0.4508 | 59.2%, 0.3984 | 96.5%, 0.4086 | 67.2%, 0.4272 | 97.0%, 0.4646 |
| 200 x 1, passes, 1%, even | 96.2%, 0.1244 | 97.0%, 0.1247 | 97.0%, 0.1204 | 98.5%, 0.1206 | 94.5%, 0.1565 | 97.8%, 0.1585 |
| 200 x 1, passes, 10%, even | 96.5%, 0.2144 | 95.8%, 0.2203 | 95.8%, 0.2097 | 97.2%, 0.2161 | 96.2%, 0.2447 | 97.5%, 0.2515 |
| 200 x 1, passes, 40%, even | 96.5%, 0.5162 | 98.0%, 0.5256 | 96.5%, 0.5119 | 97.8%, 0.5206 | 96.0%, 0.5479 | 98.8%, 0.5608 |
| 200 x 4, passes, 1%, even | 98.2%, 0.0826 | 98.5%, 0.0832 | 96.0%, 0.0616 | 98.2%, 0.0621 | 98.0%, 0.0830 | 96.5%, 0.0843 |
| 200 x 4, passes, 1%, gathered | 99.0%, 0.0831 | 99.2%, 0.0828 | 96.8%, 0.0616 | 98.5%, 0.0606 | 99.2%, 0.0839 | 97.5%, 0.0839 |
| 200 x 4, passes, 10%, even | 98.0%, 0.1734 | 98.0%, 0.1745 | 93.5%, 0.1521 | 97.5%, 0.1565 | 96.5%, 0.1746 | 97.5%, 0.1765 |
| 200 x 4, passes, 10%, gathered | 97.2%, 0.1743 | 98.8%, 0.1794 | 96.0%, 0.1527 | 98.5%, 0.1544 | 96.0%, 0.1758 | 98.0%, 0.1827 |
| 200 x 4, passes, 40%, even | 98.8%, 0.4731 | 99.0%, 0.4718 | 94.2%, 0.4532 | 98.5%, 0.4607 | 96.5%, 0.4746 | 96.5%, 0.4801 |
| 200 x 4, passes, 40%, gathered | 93.0%, 0.4737 | 98.5%, 0.4861 | 97.0%, 0.4515 | 98.0%, 0.4572 | 92.8%, 0.4732 | 98.2%, 0.4939 |
| 200 x 20, passes, 1%, even | 99.2%, 0.0664 | 98.0%, 0.0665 | 98.0%, 0.0327 | 96.8%, 0.0330 | 98.5%, 0.0427 | 97.0%, 0.0425 |
| 200 x 20, passes, 1%, gathered | 98.5%, 0.0658 | 97.5%, 0.0669 | 98.0%, 0.0321 | 96.2%, 0.0324 | 97.5%, 0.0421 | 97.0%, 0.0454 |
| 200 x 20, passes, 10%, even | 99.5%, 0.1563 | 99.5%, 0.1561 | 95.2%, 0.1226 | 98.2%, 0.1249 | 96.2%, 0.1325 | 98.2%, 0.1342 |
| 200 x 20, passes, 10%, gathered | 97.2%, 0.1561 | 99.2%, 0.1646 | 98.2%, 0.1230 | 98.0%, 0.1254 | 90.0%, 0.1325 | 97.8%, 0.1507 |
| 200 x 20, passes, 40%, even | 100.0%, 0.4569 | 100.0%, 0.4564 | 91.8%, 0.4229 | 97.0%, 0.4289 | 92.5%, 0.4329 | 98.0%, 0.4395 |
| 200 x 20, passes, 40%, gathered | 91.5%, 0.4584 | 97.8%, 0.4690 | 95.5%, 0.4236 | 99.0%, 0.4238 | 78.5%, 0.4332 | 97.5%, 0.4634 |
| 200 x 1, cost, 1%, even | 99.2%, 0.0426 | 99.2%, 0.0478 | 95.0%, 0.0338 | 96.5%, 0.0390 | 94.5%, 0.0357 | 96.8%, 0.0492 |
| 200 x 1, cost, 10%, even | 83.5%, 0.1327 | 97.8%, 0.1588 | 72.2%, 0.1239 | 95.2%, 0.1502 | 73.5%, 0.1270 | 99.2%, 0.1620 |
| 200 x 1, cost, 40%, even | 71.5%, 0.4298 | 98.0%, 0.4773 | 62.3%, 0.4215 | 95.8%, 0.4686 | 63.2%, 0.4231 | 96.8%, 0.4778 |
| 200 x 4, cost, 1%, even | 100.0%, 0.0384 | 100.0%, 0.0391 | 92.8%, 0.0218 | 97.0%, 0.0244 | 93.2%, 0.0234 | 97.0%, 0.0260 |
| 200 x 4, cost, 1%, gathered | 100.0%, 0.0376 | 100.0%, 0.0411 | 97.0%, 0.0210 | 98.0%, 0.0230 | 87.2%, 0.0226 | 95.2%, 0.0398 |
| 200 x 4, cost, 10%, even | 96.5%, 0.1278 | 99.0%, 0.1344 | 72.0%, 0.1110 | 96.5%, 0.1240 | 73.2%, 0.1128 | 97.2%, 0.1256 |
| 200 x 4, cost, 10%, gathered | 87.2%, 0.1268 | 98.5%, 0.1449 | 80.2%, 0.1105 | 97.2%, 0.1182 | 61.8%, 0.1118 | 99.0%, 0.1436 |
| 200 x 4, cost, 40%, even | 90.8%, 0.4287 | 98.2%, 0.4429 | 66.5%, 0.4120 | 96.5%, 0.4366 | 67.2%, 0.4137 | 97.0%, 0.4385 |
| 200 x 4, cost, 40%, gathered | 78.2%, 0.4297 | 98.2%, 0.4601 | 67.5%, 0.4133 | 99.2%, 0.4282 | 65.2%, 0.4149 | 97.8%, 0.4571 |
| 200 x 20, cost, 1%, even | 100.0%, 0.0373 | 100.0%, 0.0373 | 88.5%, 0.0145 | 97.2%, 0.0159 | 93.5%, 0.0161 | 97.5%, 0.0173 |
| 200 x 20, cost, 1%, gathered | 100.0%, 0.0359 | 100.0%, 0.0387 | 95.2%, 0.0131 | 97.2%, 0.0142 | 69.2%, 0.0148 | 92.0%, 0.0325 |
| 200 x 20, cost, 10%, even | 100.0%, 0.1271 | 100.0%, 0.1280 | 70.2%, 0.1044 | 98.2%, 0.1116 | 77.0%, 0.1061 | 97.8%, 0.1127 |
| 200 x 20, cost, 10%, gathered | 92.2%, 0.1282 | 99.5%, 0.1430 | 77.2%, 0.1055 | 97.0%, 0.1080 | 61.5%, 0.1070 | 99.5%, 0.1394 |
| 200 x 20, cost, 40%, even | 99.2%, 0.4271 | 99.5%, 0.4271 | 62.0%, 0.4043 | 96.5%, 0.4166 | 64.8%, 0.4059 | 97.5%, 0.4184 |
| 200 x 20, cost, 40%, gathered | 78.0%, 0.4285 | 97.8%, 0.4578 | 66.0%, 0.4056 | 97.0%, 0.4143 | 57.5%, 0.4072 | 96.2%, 0.4535 |

**The cost in width** is 5%, 6% and 8% in the median kind, and 27%, 30% and 120% in the worst. Preemption leaves few draws unknown. In six hard kinds of `benchmarks.lost_draws`, with 40 jobs each,
`interval` grew by 0 to 2.3%. The table in `docs/internals/lost-draws.md` was not run again.

## What stays

- **One cell is under 93%.** It is `compare`, where a few tasks hold nearly all of 1% crashes. Over 2,000 jobs it covered 93.2%, and 93.1% when the same crashes were openly given the worst score.
  So the miss is that of a paired difference with rare large tasks, and not of the room for unknown draws.
- **Missing scores have the same fault,** which is a known issue. With `--no-stand-ins`, 200 x 4 and a tenth unscored, the three intervals covered as little as 88%, 67% and 66% of 200 jobs.
  With 200 x 20 costs and 1% gathered, which the default `min_coverage` accepts, `compare` covered 67%. The same fix should serve unscored rollouts. A share g of k shards that is missing whole
  needs the variance g (1 - g) D² / k. It changes every result that lacks a shard, and was not attempted.
- **A goal's looks were not measured.** They inherit the wider ends, but a stored baseline does not say which of its room is for unknown draws, and a look's stricter level scales only the reported scores' error.
