# One budget for slow clients

## The problem

In 0.3.0, 200 streams stalled in mid-frame took a reducer to 1.8 GB, and 25 clients that never read `/reports` to 3.8 GB. Six
readers of a huge job held a small one for 39 s, since all large calls shared four turns.

## Options

- **Reserve a frame's size when it starts, and make others wait.** Stalled clients then hold the budget until they time out,
  and honest ones queue behind them. HTTP bodies had a form of this: the stalled made everyone else get 429.
- **Time-outs alone** bound nothing: 200 clients fill memory in a second.
- **Count what is held, and end the connection that has been stalled longest.** Every call is safe to repeat, so that costs
  a client only time. We chose this, for requests and answers alike. Large answers also wait for room before they are made.

## What we had to learn

- TLS takes a write of any size and hands it on, so its buffer reads as empty. Answers are written in slices.
- The first run over HTTP grew by 1,388 MiB with the budget in force. Each ended request's parts were kept by its error's
  traceback, and the collector runs rarely. Clearing them made it 225 to 323 MiB.

## Measured

The growth of one reducer in `tests/promises/test_slow_clients.py`, one run each.

FIGURES
