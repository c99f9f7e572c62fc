# Only a name's first address was tried

**Found by** an independent test of what the code assumes of other systems, run by a model: `contract-name-with-several-addresses`.

**How it showed.** With that address's machine off, the SDK never reached the others.

**Cause.** Addresses were tried in turn with no time-out, and each new connection began with the first.

**Fix.** The next is tried after 0.25 s beside the last. Connections take turns among those that answered, since a paused node takes connections too.

**Test:** `tests/client/test_awkward_calls.py`.
