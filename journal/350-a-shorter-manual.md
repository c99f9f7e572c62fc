# A shorter manual

## The problem

The manual had 39,000 words by `wc -w`, and a new reader gave up on two sections: the rules for workers that answer at once, and those
for a job's patience. Earlier cuts had made it shorter by packing more into each sentence, which is how those came about.

## The choice

Say less. A rule stays if a user would act differently for knowing it, and each page opens with what to do. Apart from the statistics and
performance pages, 25,000 words became about 17,000, before the pages and rows of new features.

| What went | Where it is |
|---|---|
| Long tables of measurements, and the closing rule's constants | [351](351-figures-that-the-manual-summarizes.md), whole. The pages keep the figures that decide something, each with its command |
| Lists of options | `--help`. The pages keep those that change what a figure means |
| The names of the checker's rules and of the oracle's failures | The code, where each is a short function or message |
| The SDK's timings for pings, and the table of waits for a fast worker | `client/` and `scheduler/share.py`. A user cannot change them |
| The table of stored formats' versions; the test named for each promise | The formats' modules and `tests/promises` |
| The ledger's failover times | 351. They were measured at an election time-out that is no longer the default |

The design page now starts with a table from a kind of change to its folder.

## What running it found

The README's job was run on 0.4.0, the cluster was upgraded node by node as the page says, and the job was run again.

- The page said that a new field gets 503 during the upgrade. A 0.4.0 node refuses it as unknown, so the page now says "refused".
- The upgrade gave no commands, although the systemd unit changes its name. Nothing said where the wheel or the first token came from.
- `verify` was said to need the result's own release, and `own_scores` and `judge` were missing from the spec's table.
- A sample `clip_bound` was version 2's. Shown output is not tested, so it can go stale again.
- Links to headings were not tested. They are now.

## Not done

The `ssh` and systemd commands were not run. The scheduler's and the closing rule's figures are 0.4.0's. No fresh reader has tried the new pages.
