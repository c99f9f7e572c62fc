"""A deleted job's secret leaves every disk and backup, and its id stays taken, on a cluster with TLS."""

import re
import shutil
import sqlite3
from contextlib import closing, suppress

import pytest

import clippool
from clippool.storage import blocks
from clippool.storage.encoding import ZSTD_MAGIC, zstd
from tests.backup.site import PLAN, Site, finish, report
from tests.node.harness import eventually
from tests.plain_http import assert_problem

pytestmark = pytest.mark.integration

SECRETS = IN_PARAMS, IN_COUNTED, IN_LATE, IN_LABEL = (
    "sk-7Qp2Zx9Lm4",
    "w-Jd83Kc0Vb1",
    "x-Yt65Hn2Re8",
    "l-Ua41Fg7Oi3",
)


def plain_forms(path):
    """A file's bytes, and all that can be decoded from them."""
    yield (data := path.read_bytes())
    values = [data]
    if path.parent.name == "wal" and path.stem.isdigit():
        payloads = blocks.read_segment(int(path.stem), data).payloads
        values = [record for payload in payloads for record in blocks.records_in(payload)]
    elif data.startswith(b"SQLite"):
        with closing(sqlite3.connect(":memory:")) as db:
            db.deserialize(data)
            for (table,) in db.execute("SELECT name FROM sqlite_master WHERE type = 'table'").fetchall():
                values += [
                    one for row in db.execute(f"SELECT * FROM {table}") for one in row if type(one) is bytes
                ]
    for value in values:
        yield value
        for frame in re.finditer(re.escape(ZSTD_MAGIC), value):
            with suppress(zstd.ZstdError):
                yield zstd.ZstdDecompressor().decompress(value[frame.start() :])


def traces(*folders):
    """Each secret that is found, with the name of its file's folder."""
    found = set()
    for path in (path for folder in folders for path in folder.rglob("*") if path.is_file()):
        try:
            found |= {
                (path.parent.name, one)
                for form in plain_forms(path)
                for one in SECRETS
                if one.encode() in form
            }
        except FileNotFoundError:
            found.add((path.parent.name, "a file that moved"))
    return found


def assert_gone(site):
    for _ in site.names:
        assert_problem(site.call(site.token, "GET", "/v1/jobs/leak"), 410, "deleted")
    for method, path, body in [
        *(("GET", f"leak/{part}", None) for part in ("reports", "labels", "shards/0", "peek", "share")),
        ("POST", "leak/cancel", None),
        ("POST", "leak/labels", {"labels": {}}),
        ("PUT", "leak", {"shards": 1, "deadline_s": 9}),
        ("PUT", "new", {"from_job": "leak", "shards": 3, "deadline_s": 9}),
    ]:
        assert_problem(site.call(site.token, method, f"/v1/jobs/{path}", body), 410, "deleted")
    with site.client() as client:
        assert {job.id for job in client.jobs().jobs} == {"before", "after", "open"}
        assert [job.id for job in client.jobs(labels={"kept": "yes"}).jobs] == ["before"]
        assert [len(client.job(name).reports()) for name in ("before", "after")] == [3, 3]


def test_a_secret_leaves_every_disk_and_backup_and_nothing_brings_it_back(tmp_path):
    store, earlier, later, old_disk = (tmp_path / name for name in ("store", "earlier", "later", "old"))
    for folder in store, earlier, later:
        folder.mkdir()
    with Site(tmp_path / "cluster", store) as site, site.client() as client:
        disks, (first, second, _) = [site.data_dir(name) for name in site.names], site.names
        at_start = {name: site.log_path(name).stat().st_size for name in site.names}
        finish(client, "before")
        client.job("before").label({"kept": "yes"})
        client.submit("open", shards=3, **PLAN)
        report(client, "open", [0])
        spec = {"params": {"key": IN_PARAMS, "long": "a" * 5000}, "labels": {"key": IN_LABEL}, **PLAN}
        job = client.submit("leak", shards=3, **spec)
        report(client, "leak", [0], worker=IN_COUNTED)
        with pytest.raises(clippool.Conflict, match="cancel it first"):
            job.delete()
        eventually(lambda: ("open", IN_PARAMS) in traces(store))
        job.cancel()
        late = {"job": "leak", "shard": 1, "estimate": 0.5, "precision": 10, "n": 20}
        site.call(site.token, "POST", "/v1/reports", {"worker": IN_LATE, "reports": [late]})
        client.submit("copy", from_job="leak").cancel()
        finish(client, "after")
        site.wait_for_backup()
        site.verb("backup", earlier / "file.db")
        assert traces(*disks, store, earlier) >= {
            *((place, IN_PARAMS) for place in ("wal", "results", "closed", "earlier")),
            *[("counted", IN_COUNTED), ("late", IN_LATE), ("results", IN_LABEL)],
        }

        site.stop(first)  # it misses the deletion
        shutil.copytree(disks[0], old_disk)
        assert job.delete().copies == ["copy"]
        assert client.job("copy").status().spec.params == spec["params"]
        assert client.job("copy").delete().copies == job.delete().copies == []
        site.start(first)
        assert eventually(lambda: status_at(site, first)) == 410
        site.wait_healthy()
        site.verb("backup", later / "file.db")
        assert not traces(later)
        assert_gone(site)
        eventually(lambda: not traces(*disks, store), "the erasure")
        assert not any(b"damaged" in site.log_path(name).read_bytes()[at:] for name, at in at_start.items())

        site.wipe(first)
        shutil.copytree(old_disk, disks[0])
        site.start(first)
        assert eventually(lambda: status_at(site, first)) == 410
        site.wait_healthy()
        site.wipe(second)
        site.start(second)
        site.wait_healthy()
        assert not site.verb("restore", earlier / "file.db")["conflicting"]
        assert_gone(site)
        assert list(client.job("open").status().progress.counted) == [0]
        series = site.wait_for_backup().location
        eventually(lambda: not traces(*disks, store), "the old disk's erasure")

        site.lose_every_disk()
        site.verb("restore", series)
        site.verb("restore", earlier / "file.db")
        assert_gone(site)
        assert not {one for _, one in traces(*disks)} & set(SECRETS)


def status_at(site, node):
    """Of the deleted job, once this node gives a firm answer."""
    try:
        with clippool.Client([site.url(node)], site.token, ca=site.config.ca) as client:
            client.job("leak").status()
    except clippool.ClippoolError as error:
        return not isinstance(error, clippool.Unavailable) and error.status
    return 200
