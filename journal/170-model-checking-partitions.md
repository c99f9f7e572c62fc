# Model-checking the partitions

## The problem

The partitioned core was reasoned through, not checked. It also departed from the reviewed design in one place. The review
had every acceptor refuse a proposal that skipped prepare if it held any promise or value. The core uses plain ballot order
instead, and gives that proposal the ballot (its proposer's own tenure, 0, 0): the first replica's recovery is its phase 1.

## What the model found

The ballot holds. Its three conditions are each needed: the proposer's own tenure and not the present epoch, an empty
register, and a new tenure for a replica that becomes the first.

Recovery did not hold. Each flaw needs a move and just one old disk. A value is on L and B, L's slot moves to N, and B
restarts on an old copy that looks whole. The rule was: vote once all have answered and a majority are not blank.

| Flaw | Found by | Fix |
|---|---|---|
| N has not recovered, and answers "blank". B has heard from all, and votes without the value. N then recovers from B and C. | Reasoning, while writing the model; Spin confirms it | A newcomer that has not recovered has not answered. |
| N restarts, so its leaver no longer counts, and it recovers from B and C without asking L. | The same | The leaver must answer, even where it does not count. |
| B still has the map from before the move, and asks L, which has dropped its data by now. | Spin | The recovering replica adopts the donor's map before it counts the answer. |
| L's slot moves to N and on to M, and N never recovered. L is forgotten. | Reasoning | That leaver's "blank" is no proof, so M waits for an operator. |

One more came from asking what the model's single shard hides. `redo(workers=[W])` missed a shard where W's saved report had
lost its cell to an unsaved one, and W's could still come to count. Such a contested shard is now redone too.

A limit remains. A restarted newcomer and one wiped disk are two blank disks, and wait for `accept-loss` although nothing is
lost. No replica can tell that from a newcomer that voted and was wiped.

## Making it small enough

| Step | Effect |
|---|---|
| Requests are records that stay deliverable for good, not messages in channels | Loss, repeats and delay cost no states. |
| A round outlives its proposer | No proposer state. It only allows more. |
| Follow one report or one read in a run, and drop all other reports | "Close, one restart" went from unfinished after 90 s to 1.7 and 3.4 million states. |
| Replicas other than the first start alike, so the first fault tries one of them | Made with the step above; not measured alone. |
| Every action changes something | Each run ends, so "everyone recovers" is an assertion at `timeout`, and needs no search for cycles. |

## States and times

One core each, of a machine that was two to four times oversubscribed, so the times are rough. All of these hold.

| Instance | States | Seconds |
|---|---:|---:|
| submit, restart (in the tests) | 1,653,141 | 6 |
| report, close, restart (in the tests) | 2,635,399 | 12 |
| report, redo (in the tests) | 86,508 | 0.3 |
| decide, move, restart (in the tests) | 2,008,952 | 15 |
| whole job, restart | 1,935,613 | 12 |
| three proposers | 63,858,609 | 200 |
| submit, two restarts | 89,753,793 | 270 |
| close, two restarts | 3,672,867 | 19 |
| three restarts | 35,879,865 | 96 |
| any old copy | 13,209,529 | 31 |
| any old copy, two restarts | 11,941,838 | 35 |
| two wiped disks | 1,031,216 | 4 |
| new first replica | 61,550,294 | 177 |
| redo, three proposers † | 3,830,186 | 12 |
| redo, restart † | 11,556,961 | 27 |
| redo, restart, read † | 4,124,513 | 13 |
| move, restart | 7,622,862 | 29 |
| report, move, restart † | 18,910,454 | 46 |
| move, two restarts | 10,279,211 | 36 |
| two moves | 5,325,168 | 21 |
| five slots, restart | 4,863,543 | 17 |
| three slots to five | 2,382,266 | 8 |
| five slots to three | 77,206,030 | 447 |
| a fourth slot, restart | 5,676,128 | 17 |
| four slots to three, restart | 61,704,874 | 265 |

† Run while a table with every shard could still close with no prepare, which allows more than today's model does.

Three searches filled 6 GB at 129 million states with no error, and so prove less: two proposers with a report and two
restarts; two proposers with a move, a restart and a read; and a move with two restarts at any time.

## What each planted bug needed

| Bug | Needs | Breaks | States searched |
|---|---|---|---:|
| `SKIP_OVERRIDES_PROMISE` | two proposers | `one_decision` | 6,635 |
| `SKIP_IN_PRESENT_EPOCH` | and a restart | `one_decision` | 553,199 |
| `SKIP_WHEN_NOT_EMPTY` | the same | `one_decision` | 557,215 |
| `FIRST_WITHOUT_RENEWAL` | two proposers, a new first replica | `one_decision` | 189,778 |
| `ENTRY_WITHOUT_QUORUM` | two proposers | `one_decision` | 52 |
| `PROMISES_NOT_COPIED` | three proposers and a move | `one_decision` | 14,544,372 |
| `SKIP_THE_SEAL`, `NO_SEAL` | a report and a close | `saved_counts_unless_redone` | 657; 18 |
| `MIXED_EPOCHS`, `DONOR_STAYS_IN_EPOCH` | and a restart | `saved_counts_unless_redone` | 16,574; 129,420 |
| `READ_ASKS_ONE`, `READ_IGNORES_ACCEPTED` | one proposer | `reads_never_go_back` | 20; 40 |
| `SAVED_BEFORE_ENTRY` | a submit and a report | `saved_job_exists` | 170 |
| `CLOSED_BEFORE_DECIDED` | one proposer | `closed_is_decided` | 7 |
| `REFUSE_AFTER_PROPOSING` | one proposer | `refused_is_never_accepted` | 9 |
| `CLOSED_NOT_COPIED`, `TRUST_UNSURE` | one restart | `reads_never_go_back` | 526; 813 |
| `VOUCH_BEFORE_RECOVERY` | two restarts | `reads_never_go_back` | 30,752 |
| `NO_WAIT_AFTER_TWO_LOSSES` | two wiped disks | `reads_never_go_back` | 23,025 |
| `RECOVERING_STAY_SILENT` | two restarts | `everyone_recovers` | 11,482 |
| `NEWCOMER_ANSWERS`, `LEAVER_NOT_AWAITED`, `DONORS_MAP_IGNORED` | a move and a restart | `reads_never_go_back` | 111,565; 81,291; 75,084 |
| `LEAVER_AFTER_RESTART` | the same | `reads_never_go_back` | 4,061,955 |
| `DROP_WITHOUT_RENEWAL`, `NO_WAIT_TO_SETTLE` | five slots to three | `reads_never_go_back` | 504,653; 2,519,599 |
| `REDO_BYPASSES_REGISTER` | two proposers | `one_decision` | 585 |
| `REDO_REPEATS` | two redos | `redo_applies_once` | 25,384 |
| `NO_GENERATIONS` | a report, a redo and a close | `void_never_counts` | 72,986 |

## Wrong guesses

- **That a forgotten promise would show with a wipe and two proposers.** It held over 3.2 million states. A round dies with
  its epoch, so its promises guard nothing, except against the ballot that skips prepare, which is older than the epoch.
- **That the model covered closing with no seal.** Its properties held, and the five promises do. But it has no attempts. The
  seeded simulation showed a later attempt beating a saved one there, and that shortcut was removed.
- **That depth-first search would find any planted bug.** `NO_WAIT_TO_SETTLE` hid behind 45 million states in which every
  replica had already learned the value. Neither random nor reversed order found it within 25 s. Keeping the value on a bare quorum did.
