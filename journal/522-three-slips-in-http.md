# Three slips in the HTTP API

Script: `stress-small-http-slips`. Found by an independent test of the limits, run by a model.

**How it showed.** `params` of `true` passed for 1, the first of two values for a label was dropped, and a request that could not be parsed got plain text.

**Cause.** Python's `==`, a dict of the labels, and aiohttp's own handler of errors.

**Fix.** Booleans are compared apart, two values for one label get 422, and the handler gives a problem document.

**Test.** `tests/test_http_slips.py`.
