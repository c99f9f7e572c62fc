# Bugs where access, provenance and the record meet other features

An independent test used teams, job tokens, provenance and the workers' record on three real nodes, and crossed them with
redo, `from_job`, baselines, bans, backups, lost nodes and the upgrade from 0.9. It found three bugs that matter.

## Two equal provenances had two keys

Two reports that differed only in a lost draw's `age_s`, 0.0 in one and -0.0 in the other, crashed the reducers. A row holds the hash
of its encoded provenance. A replica skips hashing a provenance that equals one it has seen, so the second row's key stood for nothing.
An earlier fix, for 0 against 0.0, hashed the decoded form. That was too narrow: the rule is that equal values have one key.

| Option | Outcome |
|---|---|
| Refuse -0.0 | Not built. It is a valid age, which `max(-0.0, 0)` or a rounding gives, and workers' messages come by another way in. |
| Give ages one form in the hash | It ended the crash, but was too narrow again. The checker then saw a closed job's reports change their bytes, in 1 job of 450: the scheduler's own reducer showed an age as `0` from memory, and later as `0.0`. |
| Give ages one form whenever a `LostDraw` is made or decoded | Chosen. The age is the only float that is compared as a number. Lengths and scores are compared as bytes. |

## A `from_job` dropped its doubts

A job's doubts came only from its owner's record at the close. Reports that another team took over lost them, and so would
those taken over after a restore, or once the workers were mended. With 15 of 100 workers keeping 75% of their passes and a truth of 0.697,
the same reports gave 0.636 to 0.700 in the first job, and 0.636 to 0.674 in the second.

The new job's entry now stores the doubted names among the reports that it takes over, as a goal already does for its baseline. Looks, `peek`,
`wanted`, the scheduler and the result all add them. The cost is that such a worker's new reports in that job are doubted too, which only adds width.
A field in the spec would also have worked, but would have to be stripped from every copied spec.

## An old command freed fleets of their limits

All named tokens are one value in the ledger. After the upgrade, `token add` from a machine that still had 0.9 wrote that value back
without `teams`, and a fleet limited to one team could then report to any job. The gates had covered old nodes, but not old commands.

A key of its own for the limits would keep the old commands working, but nodes would have to read both keys at one revision, and so would backups.
We chose to store a list that uses the new fields in a shape that 0.9 refuses. Its error misleads, so the manual explains it.

## The slow link's test

Larger results made three pages where there had been two, and the test had been changed to delay only the first. It delays all again, allows
the same 20 s beyond their transfer, and now compares their contents, where it only counted them.

## The checker

`simulate chaos --older` had stopped working, since its reporters passed `spool=False` to the old SDK. The same run broke `conflicts_are_flagged` for one
shard of a job whose task ignores its seeds, and which had been open through several faults. Such a shard can rightly get two reports that differ, from two
schedulers, and the checker does not see workers' reports. The rule now allows that after a fault. Half of those jobs repeat their scores again, as all did
before, and any conflict in them still breaks the rule.
