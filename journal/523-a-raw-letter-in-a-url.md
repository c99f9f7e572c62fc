# A raw letter in a URL got a plain-text error

Script: `core-raw-url-plain-error`. Found by an independent test of the core, run by a model.

**How it showed.** `?search=café` got aiohttp's 400, and a traceback in the log.

**Cause.** See [522](522-three-slips-in-http.md).

**Fix.** The same.

**Test.** `tests/test_http_slips.py`.
