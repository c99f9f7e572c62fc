# Shortening the reference and the internals

**Problem.** The manual had 77,000 words, and 47,000 of them were the reference, the internals and the page on simulations. Each fix had added its exception to a page, so a newcomer met the rare case before the rule.
`estimator.md` spent 1,600 words on steps whose formulas also open their modules.

| Option | Why it lost, or what it costs |
|---|---|
| Denser sentences | Earlier cuts did that, and left sentences that only their writer could read |
| Merge most pages | It saves only their introductions, and breaks links from the guides, the changelog and the source |
| Delete the exceptions | Some are limits that a user can meet, and some are the only record of a reason |
| **Keep each interface whole, and give each method's idea and formulas** | Chosen. A method's finer rules are now in its module, or in the entries below |

- [5931](5931-the-tables-behind-the-manuals-figures.md) has the whole tables of figures. The manual keeps their worst rows and their commands.
- [5932](5932-the-finer-rules-of-the-statistics.md) has the thresholds and exceptions of the statistics. The two proofs of `clip_bound` stay in the manual, unchanged.
- [5933](5933-the-finer-rules-of-the-service.md) has those of replication, storage, load and the clients.

**The price.** Those three entries describe 0.16, and will not follow the code as the manual does.

**The check.** A script listed each name in backticks that the old pages had and the new manual lacks, and each that the new pages have and the source lacks. The links are tested, and the examples are run.
