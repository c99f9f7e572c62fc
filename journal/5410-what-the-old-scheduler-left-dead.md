# What the old scheduler left dead, and what could go next

**The problem.** `src/` had 119,206 lines of Python after the old scheduler and worker were deleted, and the aim is 105,000. The guess was that much of the rest was now dead.

**The guess was wrong.** Four searches found only a few hundred lines.

| Search | Found |
|---|---|
| `vulture` | Almost only entry points, decorated rules and stored fields |
| Names that no other module imports, and defaults that no call overrides | `model/folding.py`, `scopes.scope_of`, two parameters, two fields |
| Methods that nothing uses, by mypy's types | The SDK's public methods, and `DrawTable.bare`, which tests use |
| Runs of six repeated lines | 38 pairs. The long ones are options of commands, signatures and imports. The two lists of a result's history, in `analysis/audit.py` and `simulate/gates.py`, differ by two fields, so merging them would loosen a check |

**What went.** The `SchedulingPort` protocol with `note`, `redo` and `OpenJob`; the `assigned` argument of the calls that save reports; a spec's own format; the formats that a redo and a new job waited for;
and four flags by which a replica told a donor what it could read. `model/folding.py` only makes benchmarks' data, so it moved there.

**What looked dead and is not.**

- `Append.assigned`: logs of 0.15 have it, and a late failure sets it.
- `Places.moved_at`: a limit's keeper waits from then.
- `model/censoring.py` and `dealt_to`: they read the lost draws of stored jobs.
- Checks of `known_format` in `node/`: the ledger's process and the operator's commands run before any reducer has raised the format.
- `Fetch.takes_blob` and old fields of `Heartbeat`: messages are positional, and a waiting node still hears 0.15.

**What could go next.** Each changes behaviour or needs a design. The sizes are those of the files today, and not measured savings.

| Mechanism | Lines | What it takes |
|---|---|---|
| `simulate/chaos` and `simulate/checker` | 4,200 | Decide whether users need them, and whether the checker and the lab's audit can be one |
| `migration/`, `storage/old_rows.py` | 1,070 | Give up opening 0.3's data directly, and upgrade through 0.15 |
| The view of draws as cells: `drawn_cells`, `singles`, `fold`, `unfold`, `crews` | 980 | Fold mixed jobs, list rollouts and back up straight from rows. Stored results of 0.15 still need a reader |
| Three folds: `fold`, `drawn_fold`, `summed_fold` | 660, some counted above | One fold over rows, with summaries as the general case |
| 0.15's open jobs: `checkpoints`, `older_losses`, `draws/listed`, `draws/sifting`, most of `censoring` | 570 | Convert them once at the upgrade, in a later release |
| `Rollouts.save` with no caller, and `ReportedRollout`'s `team`, `token` and `dealt_to` | Tens | Only tests use it. They need another way to make 0.15's rows |
| SDKs before 0.11 (`Senders.join_mute`), and backups from nodes before 0.7 (`is_exact`) | Tens each | Refuse them with a message |
