"""What the dashboard's tests share: a strict browser, and a job to look at."""

import shutil
from contextlib import contextmanager

import numpy as np
import pytest
from playwright.sync_api import expect

CHROMIUM = next(filter(None, map(shutil.which, ["chromium", "chromium-browser", "google-chrome"])), None)
MARKUP = "<img src=x onerror=alert(1)><b>bold</b>"
PHONE = {"viewport": {"width": 360, "height": 740}, "has_touch": True, "is_mobile": True}

needs_chromium = pytest.mark.skipif(not CHROMIUM, reason="needs Chromium on PATH")
expect.set_options(timeout=60_000)


def launch(playwright, *arguments, **options):
    return playwright.chromium.launch(
        executable_path=CHROMIUM, args=["--disable-gpu", "--disable-quic", *arguments], **options
    )


@contextmanager
def strict_page(browser, cluster, **options):
    """Fails the test on a script error, a breach of the page's policy, or a URL that leaks."""
    page, errors, urls = browser.new_page(**options), [], []
    page.set_default_timeout(60_000)
    page.on("pageerror", lambda error: errors.append(str(error)))
    page.on("console", lambda note: "Failed to load resource" in note.text or errors.append(note.text))
    page.on("request", lambda request: urls.append(request.url))
    try:
        yield page
        urls.append(page.url)
        shown = page.locator("main").inner_html()
    finally:
        page.close()
        assert errors == []
    assert not any(word in shown for word in ("NaN", "undefined", "null", "[object"))
    assert all(url.startswith(tuple(cluster.urls)) for url in urls)
    assert not any(token in url for token in cluster.tokens.values() for url in urls)


def sign_in(page, cluster, path="", token=None):
    page.goto(f"{cluster.urls[0]}/#/{path}")
    page.get_by_label("Read token").fill(token or cluster.tokens["read"])
    page.get_by_role("button", name="Sign in").click()


def region(page, name):
    return page.get_by_role("region", name=name, exact=True)


def finish(client, job_id, shards, liar="liar"):
    """Shard 3 is missing, and the last five come from a liar."""
    job = client.submit(job_id, shards=shards, deadline_s=600, close="manual", labels={"model": MARKUP})
    honest, rng = np.delete(np.arange(shards - 5), 3), np.random.default_rng(1)
    errors = rng.uniform(0.05, 0.1, len(honest))
    for at in range(20):
        with client.reporter(f"w{at}") as reporter:
            own = errors[at::20]
            reporter.report_many(job.id, honest[at::20], rng.normal(0.3, own), own**-2, 20)
    with client.reporter(liar) as reporter:
        reporter.fail(job.id, 3, MARKUP)
        reporter.report_many(job.id, range(shards - 5, shards), 1e6, 1e9, 20)
    job.close()
    return job.result(timeout=120)
