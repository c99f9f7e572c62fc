import json
import os
import shutil
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cryptography import x509

from clippool.model.errors import Conflict, Invalid
from clippool.node import config
from clippool.node.folder import DataFolder
from tests.node.harness import cli

LOOPBACK = ["127.0.0.1"] * 3


@pytest.mark.integration
def test_init_fits_twelve_nodes_in_200_ports_and_keeps_secrets_to_the_owner(tmp_path):
    printed = json.loads(
        cli("init", tmp_path, "--nodes", 12, "--port", 9000, "--reducers", 12, "--json").stdout
    )
    made = config.load(tmp_path)
    assert printed["token"] == made.token
    assert printed["nodes"][1] == {
        "name": "n2",
        "url": "http://127.0.0.1:9016",
        "data": f"{tmp_path}/data/n2",
    }
    assert made.nodes[-1].reducer_port(11) <= 9199
    assert [node.name for node in made.nodes if node.ledger] == ["n1", "n2", "n3"]
    for path in (tmp_path / "secrets.json", *tmp_path.glob("tls/*.key")):
        assert path.stat().st_mode & 0o077 == 0
    assert made.token not in repr(made)
    assert "already holds a cluster" in cli("init", tmp_path, code=1).stderr


def test_other_machines_get_tls_that_a_wrong_clock_accepts(tmp_path):
    made = config.create(tmp_path, ["a.example", "192.0.2.1", "2001:db8::1"])
    assert made.client_env()["CLIPPOOL_URL"] == (
        "https://a.example:7400,https://192.0.2.1:7400,https://[2001:db8::1]:7400"
    )
    for path in (made.client_env()["CLIPPOOL_CA"], made.tls("n1").cert):
        certificate = x509.load_pem_x509_certificate(Path(path).read_bytes())
        assert certificate.not_valid_before_utc < datetime.now(UTC) - timedelta(days=1)


@pytest.mark.parametrize(
    ("hosts", "options", "cause"),
    [
        (["a", "b"], {}, "at least 3 nodes"),
        (["a", "b", ""], {}, "not a machine's name"),
        (["a", "b", "https://c:7400"], {}, "no scheme or port"),
        (["a"] * 13, {}, "at most 12"),
        (LOOPBACK, {"reducers": 0}, "1 to 12 reducers"),
        (LOOPBACK, {"port": 65500}, "needs 16 ports"),
        (LOOPBACK, {"ledger_members": 5}, "each on its own node"),
    ],
)
def test_a_bad_layout_is_refused_and_writes_nothing(tmp_path, hosts, options, cause):
    with pytest.raises(Invalid, match=cause):
        config.create(tmp_path, hosts, **options)
    assert not any(tmp_path.iterdir())


@pytest.mark.parametrize(("cores", "nodes", "reducers"), [(2, 1, 2), (2, 3, 1), (12, 3, 4), (64, 1, 4)])
def test_default_reducers_follow_the_cores(monkeypatch, cores, nodes, reducers):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(cores)))
    assert config.default_reducers(nodes) == reducers


def test_a_misspelt_setting_is_named(tmp_path):
    config.create(tmp_path, LOOPBACK)
    path = tmp_path / "cluster.json"
    path.write_text(path.read_text().replace("max_open_jobs", "max_open_job"))
    with pytest.raises(Invalid, match=r"cluster\.json.*max_open_job`"):
        config.load(tmp_path)


def test_a_folder_of_format_1_opens(tmp_path):
    shutil.copytree(Path(__file__).parents[1] / "fixtures" / "cluster-v1", tmp_path, dirs_exist_ok=True)
    roster = DataFolder(config.load(tmp_path), "n1").known.roster
    assert roster.index > 1 and [node.name for node in roster.voters] == ["n1", "n2", "n3"]


def test_another_clusters_data_is_refused(tmp_path):
    os.close(DataFolder(config.create(tmp_path, LOOPBACK), "n1").lock_fd)
    (tmp_path / "cluster.json").unlink()
    with pytest.raises(Conflict, match="another cluster"):
        DataFolder(config.create(tmp_path, LOOPBACK), "n1")
