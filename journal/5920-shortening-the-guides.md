# Shortening the guides

**The problem.** The README, the guides and the top-level pages had 30,500 words by `wc -w`, and the aim was 16,000. Each fixed bug had left a sentence on its page,
so the usual path was hard to find among rare cases. Three quarters of the README were known issues, sorted by the part of the code and not by harm.

| Option | Words | Verdict |
|---|---|---|
| Keep every fact, in denser sentences | Not tried | Earlier passes did that, and left sentences that only their writer could read |
| Cut what is said twice, what an error message explains, and how a mechanism works inside | 21,000 | Chosen |
| Also cut examples, limits or known issues | Not tried | Examples are 2,200 words, and the tests run them. Limits, known issues and promises are 4,900, and a user needs each |

So the aim is missed by 5,000 words. Without examples and the tables' punctuation, the pages went from 26,800 words to 17,600.

**What moved.** Bans and workers' standings went from the internals to the guide on steering. HTTP paths went to the reference.
The rules of affinities, restores and hung rollouts were already in their modules' docstrings and comments, so the guides keep only what a user can act on.
The four tables of reports with two explanations became two: those where the interval can miss, and those where it is wide.

**Checks.** Every example that the tests run kept its bytes. Field names, options and the runbook's messages were searched for in the source.
Reading the scheduler beside the text found one wrong rule: a small job gets every second slot only if it has the same priority.
The list of audited calls lacked the newer ones, so it now gives the code's rule.
