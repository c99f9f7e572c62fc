import urllib.error
import urllib.request

import pytest
from playwright.sync_api import sync_playwright

from tests.monitoring.browsing import launch, strict_page
from tests.own_cluster import own_cluster

cluster = pytest.fixture(own_cluster, scope="module", name="cluster")


@pytest.fixture(scope="module")
def browser():
    with sync_playwright() as playwright:
        yield launch(playwright)


@pytest.fixture
def page(browser, cluster):
    with strict_page(browser, cluster) as page:
        yield page


@pytest.fixture(scope="session")
def fetch():
    """One HTTP call on a connection of its own: its status, headers and body."""

    def fetch(url, token=None, method="GET", body=None):
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        request = urllib.request.Request(url, body, headers, method=method)
        try:
            answer = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60)
        except urllib.error.HTTPError as error:
            answer = error
        with answer:
            return answer.status, answer.headers, answer.read()

    return fetch
