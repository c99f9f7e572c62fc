# An unchanged program could not resume its Inspect run

**Found by** an independent test of the fixes to the connectors, run by a model: `server6-inspect-same-program-refused`.

**How it showed.** `Conflict`, if a solver took chat messages, a temporary folder or another `max_messages`.

**Cause.** The fingerprints had each message's random id. That of [1468](1468-a-resume-with-more-attempts.md) also had paths, and this older name of a limit.

**Fix.** They leave those out.

**Test:** `test_the_ids_of_a_solvers_messages_do_not_make_another_run` in `tests/formats/test_inspect_live.py`.
