# A forked child kept a call alive that its parent had given up

**Found by** an independent test of the fixes to the clients and connectors, run by a model: `sdk4-forked-child-defeats-reset`.

**How it showed.** A change that had timed out behind a cut link was delivered when the link healed, and acted, if the program had forked meanwhile.

**Cause.** [The hang-up](1203-a-change-behind-an-upload.md) set the socket to reset at its close. The child's copy kept it open, so the kernel went on sending.

**Fix.** On Linux, `hang_up` connects the socket to `AF_UNSPEC`, which resets it whoever else has it open.

**Test:** `test_what_the_sdk_could_not_deliver_before_it_hung_up_never_arrives[True]` in `tests/reducer/test_presence.py`.
