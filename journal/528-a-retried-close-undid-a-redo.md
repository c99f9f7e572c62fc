# A retried `close` undid a redo

Script: `record-close-retry-undoes-redo`. Found by an independent test of the fix in [502](502-a-close-came-back-from-the-client.md), run by a model.

**How it showed.** A `close` took effect and its answer was lost. Another client saw `map_ended` and called `redo`. The SDK's retry then closed the new generation.

**Cause.** To save a round trip, the first fix tried generation 0, and closed whichever later one the answer named. It could not tell a redo before the call from
one that came after its first try had acted.

**Fix.** The generation is read first, by a request with no effect, and every try names that one. A node does the same for a `close` that names none.
Each costs one more round trip.

**Test.** `tests/client/test_stale_copies.py` and `tests/reducer/test_generations.py`.
