"""Nothing brings back the page of a reader who has left it."""

from contextlib import closing
from types import SimpleNamespace

import pytest
from playwright.sync_api import expect

import clippool
from tests.monitoring.browsing import launch, needs_chromium, region, sign_in, strict_page
from tests.promises.test_teams import make_token

pytestmark = [pytest.mark.integration, needs_chromium]

# What a page holds as it comes back, before any script of its own has run again.
WATCH = """addEventListener("pageshow", (event) => {
  const text = document.title + document.querySelector("main")?.textContent;
  window.cameBack = { isCached: event.persisted, text };
})"""


@pytest.fixture(scope="module")
def teams(cluster):
    first, second = make_token(cluster, "out-first"), make_token(cluster, "out-next")
    with clippool.Client(cluster.urls, first) as client:
        client.submit("secret-job", shards=1, deadline_s=600).cancel()
    return first, second


@pytest.fixture(scope="module", params=[False, True], ids=["loaded again", "from the cache"])
def has_cache(request):
    return request.param


@pytest.fixture
def page(browser, cluster, teams, has_cache):
    """The first team reads its job on the first node. Playwright turns off the cache behind Back."""
    ignored = ["--disable-back-forward-cache"] * has_cache
    chromium = launch(SimpleNamespace(chromium=browser.browser_type), ignore_default_args=ignored)
    with closing(chromium), strict_page(chromium, cluster) as page:
        page.add_init_script(WATCH)
        sign_in(page, cluster, "?search=secret", teams[0])
        expect(region(page, "Jobs")).to_contain_text("secret-job")
        yield page


def enter(page, token):
    page.get_by_label("Read token").fill(token)
    page.keyboard.press("Enter")
    expect(page.locator("#health")).to_contain_text("healthy")


def assert_signed_out(page):
    expect(page.get_by_label("Read token")).to_be_visible()
    typed = page.get_by_label("Part of an id").input_value()
    assert "secret" not in typed + page.evaluate("location.href + document.title + document.body.textContent")
    assert page.evaluate("sessionStorage.length + localStorage.length + document.cookie.length") == 0


def go_back(page, steps, url):
    """`go_back` waits for a load, which a page from the cache does not have."""
    page.evaluate(f"history.go(-{steps})")
    page.wait_for_url(lambda found: found.startswith(url), wait_until="commit")
    page.wait_for_function("() => window.cameBack")
    return page.evaluate("cameBack")


def test_back_does_not_reach_the_last_team_on_another_node(page, cluster, teams, has_cache):
    page.goto(cluster.urls[1])
    enter(page, teams[0])
    page.get_by_role("button", name="Sign out").click()
    enter(page, teams[1])
    came_back = go_back(page, 1, cluster.urls[0])
    assert came_back["isCached"] == has_cache and "secret" not in came_back["text"]
    assert_signed_out(page)


def test_back_does_not_reach_an_earlier_page_of_the_same_node(page, cluster, teams):
    page.goto(f"{cluster.urls[0]}/?again")
    page.evaluate("document.getElementById('sign-out').click()")
    enter(page, teams[1])
    assert "secret" not in go_back(page, 1, f"{cluster.urls[0]}/#")["text"]
    assert_signed_out(page)


def test_a_new_visit_does_not_find_the_sign_in_of_the_last(page, cluster):
    page.goto(cluster.urls[1])
    page.goto(cluster.urls[0])
    assert_signed_out(page)


def test_a_copy_of_the_tab_does_not_outlive_a_sign_out(page):
    with page.expect_popup() as opened:
        page.evaluate("void open('./')")
    page.get_by_role("button", name="Sign out").click()
    assert_signed_out(opened.value)


def test_only_a_reload_keeps_the_sign_in(page, cluster):
    page.reload()
    expect(region(page, "Jobs")).to_contain_text("secret-job")
    page.goto(f"{cluster.urls[0]}/livez")
    assert page.evaluate("sessionStorage.length") == 0
    page.goto(cluster.urls[0])


def test_a_reload_that_finds_no_node_ends_the_sign_in(page, cluster):
    page.route(f"{cluster.urls[0]}/", lambda route: route.fulfill(status=502, body="Bad gateway"), times=1)
    page.reload()
    page.clock.set_system_time(page.evaluate("Date.now() / 1000") + 60)
    page.reload()
    assert_signed_out(page)


def test_an_address_ends_with_its_sign_in_though_the_node_never_answered(page, cluster, teams):
    page.route("**/v1/cluster", lambda route: route.abort())
    page.reload()
    for job in "secret-job", "other":
        page.goto(f"{cluster.urls[0]}/#/jobs/{job}")
        expect(page).to_have_title(f"{job} · clippool")
    page.get_by_role("button", name="Sign out").click()
    page.go_back()
    expect(page).to_have_url(f"{cluster.urls[0]}/#/")
