# The fast path for posts served two requests that aiohttp refuses

**Found by** [a review](341-a-review-of-the-fast-path-for-posts.md), run by a model. A post with 150 short headers, or with `Sec-WebSocket-Key1`, got 200 or 400 by which server held its connection.

**Cause and fix.** The fast path checked neither. It now leaves both to aiohttp.

**Test:** `tests/reducer/test_plain_posts.py`, which also covers its two time-outs.
