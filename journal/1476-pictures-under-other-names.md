# The same pictures under other names failed every shard

**Found by** an independent test of the clients and connectors, run by a model: `sdk5-inspect-picture-names`.

**How it showed.** A task whose loader made temporary files ended incomplete on workers, and could not be resumed.

**Cause.** [The fingerprint](1406-a-resume-with-other-pictures.md) had each file's name.

**Fix.** It has the file's size and first 64 KiB, and a URL's name without a signed query.

**Test:** `test_a_picture_is_known_by_its_bytes_and_a_url_without_its_signature` in `tests/formats/test_inspect_live.py`.
