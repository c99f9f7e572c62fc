# A verdict follows a worker's own token, and spares namesakes

**Problem.** A banned worker came back under another name, and a team's conviction kept another team's namesake from shared jobs ([964](964-whose-worker.md)).

| Option for the first | Against it |
|---|---|
| A verdict holds for the token | One token often serves a whole fleet |
| It holds for each name that is new to the token | [974](974-verdicts-spread-to-sound-workers.md) undid the like: every new or renamed sound worker is barred |
| A token is declared to be one worker's | Tokens that exist would not be covered |
| The scheduler remembers who used a token | After a move it has heard of only one worker, and a ban would spread to the fleet |
| **The ledger has each named token's only user, or that it has several** | A fleet of one that is banned must be cleared before its token serves a new machine |

The entry changes at most twice. A refused name is not recorded, or it would make the token shared and so free it. A name that comes with a verdict claims no
token, or a banned worker that started first would shut out its fleet. The refusal is a 403 that names the verdict, so the scheduler needs no aliases.

**Namesakes.** [1572](1572-three-attempts-that-failed.md) found that a fix needs the team in each stored report. A provenance now has it, for each worker of a shared shard.
The token's name would not do: it covers only one of those workers. The redo that a conviction begins still goes by name, so it also reruns what a namesake had reported by then.

**Tests:** `tests/worker/test_credentials.py` on real workers, and `tests/reducer/test_verdicts.py`.
