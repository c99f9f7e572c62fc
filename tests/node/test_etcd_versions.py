"""Which etcd a node runs. Stand-ins give other versions, and hand everything else to the real one."""

import os

import pytest

from clippool.model.errors import ClippoolError
from clippool.node.etcd import etcd_install, etcd_program
from clippool.node.etcd.etcd_program import Etcd
from tests.deploy.mounts import steady_jobs
from tests.node.harness import eventually, waiting
from tests.security.lab import Lab

pytestmark = pytest.mark.integration


@pytest.fixture
def put_on_path(tmp_path, monkeypatch):
    real = etcd_program.find()[0].path

    def put(version):
        program = tmp_path / "bin" / "etcd"
        program.parent.mkdir(exist_ok=True)
        program.write_text(
            f'#!/bin/sh\n[ "$1" = --version ] && echo "etcd Version: {version}" && exit\nexec {real} "$@"\n'
        )
        program.chmod(0o755)
        monkeypatch.setenv("PATH", f"{program.parent}:{os.environ['PATH']}")
        return str(program)

    return put


@pytest.fixture
def offline(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError("no network")

    monkeypatch.setattr(etcd_install, "cache", lambda: tmp_path / "cache")
    monkeypatch.setattr(etcd_install, "_unpack_package", fail)
    monkeypatch.setattr(etcd_install, "_install_conda_package", fail)


@pytest.mark.parametrize("version", ["3.3.27", "3.5.0", "3.5.2", "3.5.5", "3.8.0", "4.0.0", "unknown"])
def test_an_unusable_etcd_on_path_is_passed_over_for_a_fetched_one(
    version, put_on_path, offline, monkeypatch
):
    def fetch(prefix):
        (prefix / "bin").mkdir(parents=True)
        (prefix / "bin" / "etcd").write_text('#!/bin/sh\necho "etcd Version: 3.4.16"')
        (prefix / "bin" / "etcd").chmod(0o755)

    put_on_path(version)
    with pytest.raises(ClippoolError, match=r"no network.*apt install"):
        etcd_program.find()
    monkeypatch.setattr(etcd_install, "_install_conda_package", fetch)
    assert [etcd.version for etcd in etcd_program.find()] == [(3, 4, 16)]
    with pytest.raises(ClippoolError, match="fit for production"):
        etcd_program.find(for_production=True)


@pytest.mark.parametrize("version", ["3.4.23", "3.5.6", "3.5.30", "3.6.18", "3.7.5"])
def test_a_sound_etcd_on_path_comes_first(version, put_on_path):
    assert put_on_path(version) == etcd_program.find()[0].path


def test_the_first_that_is_not_older_than_the_data_runs():
    older, newer = programs = [Etcd("etcd", version) for version in [(3, 4, 23), (3, 5, 30)]]
    assert [etcd_program.choose(programs, ledger) for ledger in (None, (3, 4), (3, 5))] == [
        older,
        older,
        newer,
    ]
    assert etcd_program.choose([newer], (3, 4)) == newer
    assert "put a fitting etcd on PATH" in etcd_program.choose([older], (3, 5))


@pytest.mark.parametrize(
    ("version", "served", "needs"),
    [
        ((3, 7, 5), None, None),
        ((3, 6, 18), (3, 5, 26), None),
        ((3, 7, 5), (3, 6, 11), None),
        ((3, 6, 18), (3, 5, 16), "3.5.26"),
        ((3, 6, 18), (3, 4, 23), "3.5.26"),
        ((3, 7, 5), (3, 5, 30), "3.6.11"),
        ((3, 7, 3), (3, 6, 18), "3.7.4"),
    ],
)
def test_a_ledger_moves_up_one_series_at_a_time_between_fixed_releases(version, served, needs):
    chosen = etcd_program.choose([etcd := Etcd("etcd", version)], served and served[:2], served)
    assert needs in chosen if needs else chosen == etcd


def test_an_early_3_6_opens_only_a_ledger_that_is_at_its_version(put_on_path, offline):
    put_on_path("3.6.4")
    [early] = etcd_program.find()
    assert etcd_program.choose([early], (3, 6)) == early
    assert all("3.6.11" in etcd_program.choose([early], ledger) for ledger in (None, (3, 5)))


def test_another_etcd_is_fetched_and_runs_in_place_of_an_early_3_6(put_on_path, monkeypatch):
    real, fetched = etcd_program.find()[0], []
    monkeypatch.setattr(etcd_install, "installed", lambda: fetched)
    monkeypatch.setattr(etcd_install, "from_apt", lambda: fetched.append(real.path))
    put_on_path("3.6.4")
    assert etcd_program.choose(etcd_program.find(), None) == real


def claim_a_later_version(cluster, name):
    folder = cluster.data_dir(name) / "ledger"
    _, minor = etcd_program.ledger_version(folder)
    db = folder / "member/snap/db"
    db.write_bytes(db.read_bytes().replace(b"clusterVersion3.%d" % minor, b"clusterVersion3.9"))


def stop_once_the_version_is_stored(cluster):
    folders = [cluster.data_dir(name) / "ledger" for name in cluster.names]
    eventually(lambda: all(map(etcd_program.ledger_version, folders)))
    cluster.stop(*cluster.names)


def test_a_downgrade_is_named_and_never_tried(own):
    stop_once_the_version_is_stored(own)
    for name in own.names:
        claim_a_later_version(own, name)
    own.start(*own.names)
    for name in own.names:
        eventually(lambda name=name: "cannot be downgraded" in waiting(own, name))
        assert own.log_path(name).read_text().count("starting the ledger member") == 1
        assert (own.data_dir(name) / "ledger/member/snap/db").exists()


def test_one_member_whose_version_has_rotted_is_copied_from_the_others(own, writer):
    stop_once_the_version_is_stored(own)
    claim_a_later_version(own, "n1")
    own.start(*own.names)
    own.wait_healthy()
    writer.check()


def test_a_node_with_tls_skips_no_series_and_says_what_must_come_first(tmp_path, put_on_path, monkeypatch):
    real, cached = etcd_program.find()[0], tmp_path / "cache/clippool/etcd"
    if real.version >= (3, 6):
        pytest.skip("does not apply: no series lies between this etcd and 3.7")
    with Lab(tmp_path / "lab") as lab, steady_jobs(lab.client) as advance:
        eventually(lambda: etcd_program.ledger_version(lab.data_dir("n3") / "ledger"))
        lab.stop("n3")
        put_on_path("3.7.5")
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
        lab.start("n3")
        eventually(lambda: "every member must run etcd 3.6.11" in waiting(lab, "n3"))
        advance()
        lab.stop("n3")
        (cached / "bin").mkdir(parents=True)
        (cached / "bin/etcd").symlink_to(real.path)
        (cached / "finished").touch()
        lab.start("n3")
        lab.wait_healthy()
        advance()
