# `submit` turned infinity into null

**Found by** an independent test of the SDK, run by a model: `sdk-submit-nulls-infinity`.

**How it showed.** A task got `None` for a budget of `math.inf`.

**Cause.** The JSON encoder writes null for such numbers.

**Fix.** Every body that the client builds goes through `as_body`, which raises `Invalid` with the field's path.

**Test:** `tests/client/test_awkward_calls.py`.
