"""Backups to a real S3 server. It and the cluster run in namespaces of their own, with no way out."""

import json
import os
import shutil
import subprocess
import sys
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import pytest

from clippool.model.errors import Invalid, Unavailable
from clippool.node.backup.stores import open_store
from tests.backup.site import survive_the_loss_of_every_disk
from tests.node.harness import eventually

REPOSITORY = Path(__file__).parents[2]
WEED = shutil.which("weed") or shutil.which("weed", path=REPOSITORY / "build/seaweedfs/bin")
UNSHARE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
ACCESS = {
    "AWS_ACCESS_KEY_ID": "tester",
    "AWS_SECRET_ACCESS_KEY": "only-for-this-test",
    "AWS_ENDPOINT_URL": "http://127.0.0.1:8333",
    "AWS_ALLOW_HTTP": "true",
    "AWS_EC2_METADATA_DISABLED": "true",
}


def without_aws():
    return {name: value for name, value in os.environ.items() if not name.upper().startswith("AWS_")}


def test_with_no_credentials_it_is_refused_before_any_client_is_made(monkeypatch):
    monkeypatch.delattr(pytest.importorskip("obstore.store"), "S3Store")
    monkeypatch.setattr(os, "environ", without_aws())
    with pytest.raises(Invalid, match="needs AWS_ACCESS_KEY_ID"):
        open_store("s3://bucket/prefix")


@pytest.mark.integration
def test_a_server_with_no_bulk_deletion_can_delete(monkeypatch):
    class Server(BaseHTTPRequestHandler):
        def do_DELETE(self):
            deleted.append(self.path)
            self.send_response(204)
            self.end_headers()

    pytest.importorskip("obstore")
    for name in [name for name in os.environ if name.startswith("AWS_") or "proxy" in name.lower()]:
        monkeypatch.delenv(name)
    with HTTPServer(("127.0.0.1", 0), Server) as server:
        for name, value in (ACCESS | {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{server.server_port}"}).items():
            monkeypatch.setenv(name, value)
        deleted = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            open_store("s3://bucket/prefix").delete("object")
        finally:
            server.shutdown()
    assert deleted == ["/bucket/prefix/object"]


@pytest.mark.integration
@pytest.mark.skipif(not WEED, reason="SeaweedFS's weed is neither on PATH nor in build/seaweedfs/bin")
def test_a_cluster_that_loses_every_disk_is_restored_from_s3(tmp_path):
    pytest.importorskip("obstore")
    if not shutil.which("ip") or subprocess.run([*UNSHARE, "true"], capture_output=True).returncode:
        pytest.skip("it needs iproute2, and the right to make namespaces")
    env = {name: value for name, value in without_aws().items() if "proxy" not in name.lower()}
    command = [*UNSHARE, sys.executable, "-m", "tests.backup.test_s3", tmp_path]
    subprocess.run(command, cwd=REPOSITORY, env=env | ACCESS, check=True, timeout=400)


def start_server(folder):
    """It ends with the namespace."""
    keys = {"accessKey": ACCESS["AWS_ACCESS_KEY_ID"], "secretKey": ACCESS["AWS_SECRET_ACCESS_KEY"]}
    tester = {"name": "tester", "credentials": [keys], "actions": ["Admin", "Read", "List", "Write"]}
    folder.mkdir()
    (folder / "s3.json").write_text(json.dumps({"identities": [tester]}))
    options = "-ip=127.0.0.1 -dir=. -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=32"
    with open(folder / "log", "wb") as log:
        command = [WEED, "server", *options.split(), "-s3", "-s3.config=s3.json"]
        subprocess.Popen(command, cwd=folder, stdout=log, stderr=log)

    def takes_writes():
        with suppress(Unavailable):
            open_store("s3://backups").put("first", b"it makes the bucket")
            return True

    eventually(takes_writes, "the S3 server")


if __name__ == "__main__":
    assert os.getpid() == 1, "it must have namespaces of its own"
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    start_server(Path(sys.argv[1], "s3"))
    survive_the_loss_of_every_disk(Path(sys.argv[1], "cluster"), "s3://backups/evals")
