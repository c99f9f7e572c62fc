# A held-back command undid a later one

Found by a model that read the commands of `clippool cluster`, which entry 3270 had not examined.

**How it showed.** A `token confirm` whose write was held back turned a token on after `token revoke` had returned. Likewise a `rotate` acted after `revoke --old`, and an `upgrade finish` after `upgrade hold`.

**Cause.** Each write is guarded by its key's revision. But the later command found nothing to change in that key, and so left the revision as it was.

**Fix.** A change of tokens, and `upgrade hold`, write even if nothing changes. Changes of nodes, `drain --undo`, limits, bans and amendments did so already. etcd's members are changed by their ids, which are never reused, and a restore or `resume` has no opposite call.

**Test.** `tests/node/test_held_back_commands.py`.
