"""The dashboard over TLS, while real nodes die."""

import base64
import hashlib
import ssl
from urllib.parse import urlsplit

import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat
from playwright.sync_api import expect, sync_playwright

import clippool
from clippool.node import config
from clippool.node.local import LocalCluster
from tests.commands import run
from tests.monitoring.browsing import finish, launch, needs_chromium, region, sign_in, strict_page
from tests.node.harness import eventually

pytestmark = [pytest.mark.integration, needs_chromium]


def key_pin(url, ca):
    """Chromium takes no CA file, so it is told to trust the key of a certificate that the CA vouches for."""
    parts = urlsplit(url)
    pem = ssl.get_server_certificate((parts.hostname, parts.port), ca_certs=ca)
    key = x509.load_pem_x509_certificate(pem.encode()).public_key()
    digest = hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).digest()
    return base64.b64encode(digest).decode()


@pytest.fixture
def tls(tmp_path):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(config, "is_loopback", lambda host: False)  # so that it is set up with TLS
        cluster = LocalCluster(tmp_path, reducers=1)
    with cluster, sync_playwright() as playwright:
        pins = ",".join(key_pin(url, cluster.env()["CLIPPOOL_CA"]) for url in cluster.urls)
        browser = launch(playwright, f"--ignore-certificate-errors-spki-list={pins}")
        with strict_page(browser, cluster) as page:
            yield cluster, page


def test_with_two_nodes_down_none_is_called_healthy(tls):
    cluster, page = tls
    with clippool.Client(cluster.urls, cluster.token, ca=cluster.env()["CLIPPOOL_CA"]) as client:
        finish(client, "over-tls", 400)
    sign_in(page, cluster, "jobs/over-tls")
    assert page.url.startswith("https://")
    expect(region(page, "Suspect workers")).to_contain_text("liar")
    page.get_by_role("link", name="Jobs").click()
    expect(page.locator("#health")).to_have_text("3 of 3 nodes healthy")
    cluster.kill(*cluster.names[1:])
    expect(region(page, "Nodes").get_by_text("down", exact=True)).to_have_count(2)
    expect(region(page, "Nodes").get_by_text("healthy")).to_have_count(0)
    expect(page.locator("#health .bad")).to_have_text("0 of 3 nodes healthy")


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_loss_of_the_serving_node_shows_and_another_is_offered(tls, fault):
    cluster, page = tls
    sign_in(page, cluster)
    expect(page.locator("#health")).to_have_text("3 of 3 nodes healthy")
    getattr(cluster, fault)(cluster.names[0])
    expect(page.locator("#health .bad")).to_have_text("This node does not answer")
    expect(region(page, "Nodes").get_by_text("unknown")).to_have_count(3)
    page.get_by_role("link", name=f"Open on {cluster.names[1]}").click()
    page.get_by_label("Read token").fill(cluster.tokens["read"])
    page.keyboard.press("Enter")
    expect(page.locator("#health")).to_have_text("2 of 3 nodes healthy")
    if fault == "pause":
        cluster.resume(cluster.names[0])
        page.get_by_role("button", name="Sign out").click()
        page.go_back()
        assert page.url.startswith(cluster.urls[0])
        expect(page.get_by_label("Read token")).to_be_visible()


def test_a_team_sees_which_nodes_are_down_once_its_token_cannot_be_confirmed(tls):
    cluster, page = tls
    token = run("cluster", "token", "add", cluster.dir, "red")[1].strip()
    headers, url = {"Authorization": f"Bearer {token}"}, f"{cluster.urls[0]}/v1/cluster"
    page.goto(cluster.urls[0])
    eventually(
        lambda: page.evaluate("async ([url, headers]) => (await fetch(url, { headers })).ok", [url, headers])
    )
    sign_in(page, cluster, token=token)
    expect(page.locator("#health")).to_have_text("3 of 3 nodes healthy")
    cluster.pause(*cluster.names[1:])
    expect(page.get_by_role("alert")).to_contain_text("cannot confirm")
    expect(page.locator("#health .bad")).to_have_text("This node is cut off")
    expect(region(page, "Nodes").locator(".badge")).to_have_text(["unknown", "down", "down"])
    expect(page.get_by_role("link", name="Open on")).to_have_count(0)
    cluster.resume(*cluster.names[1:])
    expect(page.locator("#health")).to_have_text("3 of 3 nodes healthy")


def test_with_no_quorum_a_banned_worker_stays_listed_under_a_warning(tls):
    cluster, page = tls
    with clippool.Client(cluster.urls, cluster.token, ca=cluster.env()["CLIPPOOL_CA"]) as client:
        client.ban("rogue")
    sign_in(page, cluster)
    troubled = region(page, "Slow and suspect workers")
    expect(troubled).to_contain_text("roguebanned")
    cluster.kill(*cluster.names[1:])
    expect(troubled).to_contain_text("Part of the cluster does not answer")
    expect(troubled).to_contain_text("roguebanned")
    page.get_by_role("link", name="Workers").click()
    expect(region(page, "Workers")).to_contain_text("Part of the cluster does not answer")
    expect(region(page, "Workers")).to_contain_text("roguebanned")
    expect(page.get_by_role("alert")).to_be_hidden()
