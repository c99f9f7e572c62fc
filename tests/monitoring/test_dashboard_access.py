"""The dashboard over https, for one team, and behind a reverse proxy."""

from types import SimpleNamespace

import pytest
from playwright.sync_api import expect

import clippool
from tests.client.test_proxies import needs_nginx, nginx, tls_cluster  # noqa: F401
from tests.monitoring.browsing import finish, needs_chromium, region, sign_in, strict_page
from tests.promises.test_teams import make_token

pytestmark = [pytest.mark.integration, needs_chromium]


def read_a_job(browser, cluster, url, job_id, **options):
    """Every request must stay under `url`, which `strict_page` checks."""
    with clippool.Client(cluster.urls, cluster.token, ca=cluster.env().get("CLIPPOOL_CA")) as client:
        finish(client, job_id, 100)
    seen = SimpleNamespace(urls=[url], tokens=cluster.tokens)
    with strict_page(browser, seen, **options) as page:
        sign_in(page, seen)
        expect(region(page, "Nodes").get_by_text("healthy")).to_have_count(3)
        region(page, "Jobs").get_by_role("row").filter(has_text=job_id).get_by_role("link").first.click()
        expect(region(page, "Shards")).to_contain_text("1 missing: 3")
        expect(page.locator("main svg").first).to_be_visible()
        page.reload()
        expect(region(page, "Shards")).to_contain_text("1 missing: 3")


def test_over_https(browser, tls_cluster):  # noqa: F811
    assert tls_cluster.urls[0].startswith("https://")
    read_a_job(browser, tls_cluster, tls_cluster.urls[0], "board-tls", ignore_https_errors=True)


def test_another_teams_job_is_refused_and_the_reader_stays_signed_in(page, cluster):
    red, blue = make_token(cluster, "board-red"), make_token(cluster, "board-blue")
    for token, job_id in (red, "board-theirs"), (blue, "board-ours"):
        with clippool.Client(cluster.urls, token) as client:
            client.submit(job_id, shards=1, deadline_s=600).cancel()
    sign_in(page, cluster, "jobs/board-theirs", blue)
    expect(page.locator("#problem")).to_contain_text("has not shared it")
    page.goto(f"{cluster.urls[0]}/#/")
    expect(region(page, "Jobs")).to_contain_text("board-ours")
    expect(region(page, "Jobs")).not_to_contain_text("board-theirs")


def test_nothing_of_a_sign_in_reaches_the_next_reader(page, cluster, name):
    red, blue = make_token(cluster, "board-first"), make_token(cluster, "board-next")
    with clippool.Client(cluster.urls, red) as client:
        finish(client, name, 100)
    page.add_init_script("AbortSignal.timeout = () => undefined")
    held = []
    page.route("**/labels", lambda route: route.continue_() if held else held.append(route))
    sign_in(page, cluster, f"?search={name}", red)
    with page.expect_response(f"**/v1/jobs/{name}"):
        region(page, "Jobs").get_by_role("link", name=name).click()
    page.get_by_role("button", name="Sign out").click()
    with page.expect_request_finished(lambda request: request.url.endswith("/labels")):
        held[0].continue_()
    assert name not in page.url + page.title() + page.get_by_label("Part of an id").input_value()
    page.get_by_label("Read token").fill(blue)
    page.get_by_role("button", name="Sign in").click()
    page.go_back()
    expect(page).to_have_url(f"{cluster.urls[0]}/#/")
    page.goto(f"{cluster.urls[0]}/#/jobs/{name}")
    expect(page.locator("#problem")).to_contain_text("has not shared it")
    expect(region(page, "Shards")).to_have_count(0)


@needs_nginx
@pytest.mark.parametrize("prefix", ["", "/tools/clippool"])
def test_behind_a_proxy(browser, cluster, tmp_path, prefix):
    with nginx(tmp_path, cluster.urls, "plain", prefix) as url:
        read_a_job(browser, cluster, url + prefix, f"board-proxy-{len(prefix)}")
