"""The Helm chart is valid, and a cluster runs on its real command, variables, mounts and probes."""

import json
import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

import clippool
from clippool.node import config
from clippool.node.etcd import etcd_program
from tests.backup.test_s3 import REPOSITORY, UNSHARE
from tests.deploy.mounts import files_in, run_a_job, steady_jobs
from tests.deploy.pods import Pods
from tests.node.harness import cli, eventually

CHART = REPOSITORY / "deploy/chart"
HELM = shutil.which("helm") or shutil.which("helm", path=REPOSITORY / "build/helm/bin")
EVERY_OPTION = (
    "nodes=9,tls.shared=true,tls.secret=s,configSecret=c,backup.credentialsSecret=aws,backup.claim=b,"
    "storage.className=ssd,zones.count=0,separateMachines=false,service.type=LoadBalancer,"
    "serviceAccountName=a,priorityClassName=p,env[0].name=A,env[0].value=b,image.pullSecrets[0].name=p"
)

pytestmark = [
    pytest.mark.integration,
    pytest.mark.skipif(not HELM, reason="helm is neither on PATH nor in build/helm/bin"),
]


def helm(*words, values):
    command = [HELM, *words, CHART, "--namespace=lab", "--kube-version=1.31.0"]
    values = f"--set=image.repository=registry.example/clippool,{values}"
    return subprocess.check_output([*command, values], env=os.environ | {"KUBECONFIG": os.devnull})


def render(values):
    return list(pytest.importorskip("yaml").safe_load_all(helm("template", "evals", values=values)))


@pytest.mark.parametrize("values", ["nodes=3", EVERY_OPTION], ids=["defaults", "every option"])
def test_the_chart_fits_the_schemas_of_kubernetes(values):
    validate = pytest.importorskip("kubernetes_validate").validate
    helm("lint", "--strict", values=values)
    budget, *services, nodes = objects = render(values)
    for one in objects:
        for version in "1.31", "1.37":
            validate(one, version, strict=True)
    pod = nodes["spec"]["template"]
    selectors = [one["spec"]["selector"] for one in services] + [budget["spec"]["selector"]["matchLabels"]]
    assert all(one.items() <= pod["metadata"]["labels"].items() for one in selectors)
    assert pod["spec"]["containers"][0]["image"].endswith(f":{clippool.__version__}")


@pytest.mark.parametrize(
    ("ready", "is_forced", "begins"),
    [(3, False, True), (2, False, False), (None, False, False), (2, True, True)],
)
def test_an_upgrade_does_not_begin_while_a_pod_is_down(tmp_path, ready, is_forced, begins):
    """With no Kubernetes to look in, the running StatefulSet comes from the values."""
    chart = shutil.copytree(CHART, tmp_path / "chart")
    template = chart / "templates/statefulset.yaml"
    template.write_text(re.sub(r"\(lookup [^)]*\)", ".Values.running", template.read_text()))
    running = {
        "spec": {"replicas": 3},
        "status": {"replicas": 3} | ({"readyReplicas": ready} if ready else {}),
    }
    values = {"running": running, "upgradeWhileUnready": is_forced, "image": {"repository": "r"}}
    command = [HELM, "template", "evals", chart, "--kube-version=1.31.0", "--values=-"]
    env = os.environ | {"KUBECONFIG": os.devnull}
    done = subprocess.run(command, input=json.dumps(values), env=env, capture_output=True, text=True)
    assert (done.returncode == 0, "a pod is not ready" not in done.stderr) == (begins, begins)


def test_a_further_node_changes_no_pod_that_shares_a_certificate(tmp_path):
    three, four = (render(f"nodes={nodes},tls.shared=true")[-1]["spec"]["template"] for nodes in (3, 4))
    assert three == four
    secret, volume = tmp_path / "tls", tmp_path / "data"
    for folder in secret, volume, tmp_path / "tmp":
        folder.mkdir()
    for name in "ca.crt", "tls.crt", "tls.key":
        (secret / name).write_text(name)
    *shell, script = four["spec"]["containers"][0]["command"]
    script = script.replace("/run/clippool", str(tmp_path)).replace("exec clippool", "echo")
    for _ in range(2):  # a restarted container finds the links of its last run
        said = subprocess.check_output([*shell, script], cwd=volume, env=os.environ | {"POD_NAME": "evals-4"})
        assert said.split() == [b"node", b".", b"--name", b"n4"]
        found = {path.name: path.read_text() for path in (volume / "tls").iterdir()}
        assert found == {"ca.pem": "ca.crt", "node-n4.pem": "tls.crt", "node-n4.key": "tls.key"}


def test_the_charts_pods_serve_through_new_addresses_new_certificates_and_a_restore(tmp_path):
    pytest.importorskip("yaml")
    probe = [*UNSHARE, "sh", "-ec", "ip addr add fd00::1 dev lo; unshare --map-user=1 true"]
    if subprocess.run(probe, capture_output=True).returncode:
        pytest.skip("it needs iproute2, IPv6, and the right to make namespaces")
    env = {name: value for name, value in os.environ.items() if "proxy" not in name.lower()}
    command = [
        *UNSHARE,
        sys.executable,
        "-m",
        "tests.deploy.test_chart",
        tmp_path,
        etcd_program.find()[0].path,
    ]
    subprocess.run(command, cwd=REPOSITORY, env=env, check=True, timeout=550)


def follow_the_manual(root, etcd):
    *_, stateful_set = render("backup.claim=b,resources.limits.cpu=900m,resources.limits.memory=1088Mi")
    pods, folder, backups = (
        Pods(root, stateful_set, "lab", etcd),
        root / "operator",
        "/var/lib/clippool-backups",
    )
    first, second, third = pods.names

    def client(**options):
        return clippool.Client(
            f"https://{pods.service}:{pods.port}", token, ca=folder / "tls/ca.pem", **options
        )

    def refusal_of_a_large_job():
        with client(timeout=2) as impatient, pytest.raises(clippool.ClippoolError) as refusal:
            impatient.submit("too-large", shards=1_000_000, deadline_s=600)
        return str(refusal.value)

    def start_all():
        for name in pods.names:
            pods.create(name)
        pods.wait_ready(*pods.names)

    def backup_has_all_until(moment):
        backup = admin.cluster().backup
        return backup and backup.age_s is not None and backup.age_s < time.monotonic() - moment - 1

    hosts = ",".join(pods.hosts.values())
    cli("init", folder, "--hosts", hosts, "--names", pods.service, "--reducers", 1, "--backup-to", backups)
    pods.set_secret("evals-config", files_in(folder))
    pods.set_secret("evals-tls", files_in(folder / "tls"))
    start_all()
    pods.exec(first, "clippool", "cluster", "token", "add", ".", "safety")
    started = next(json.loads(line) for line in pods.log(first).splitlines() if '"starting"' in line)
    assert (started["cores"], started["max_open_shards_per_reducer"]) == (0.9, 2**19)

    token = config.load(folder).token
    eventually(lambda: "memory" in refusal_of_a_large_job())

    with steady_jobs(client) as advance:
        cli("cluster", "tls", "renew", folder)
        pods.set_secret("evals-tls", files_in(folder / "tls"))
        eventually(lambda: all("loaded new certificates" in pods.log(name) for name in pods.names))
        for name in reversed(pods.names):
            pods.delete(name)
            pods.create(name)
            pods.wait_ready(name)
            advance()

    pods.delete(third)
    pods.crash_container(second)  # only its witness lets it vote without the third
    pods.wait_ready(second)
    pods.create(third)
    pods.wait_ready(third)
    with client() as admin:
        job, closed_at = run_a_job(admin), time.monotonic()
        eventually(lambda: backup_has_all_until(closed_at), "the backup")

    for name in pods.names:
        pods.delete(name)
        shutil.rmtree(pods.volume(name, "data"))
    start_all()
    pods.exec(first, "clippool", "cluster", "restore", ".", f"{backups}/{min(os.listdir(root / 'backups'))}")
    assert "safety" in pods.exec(first, "clippool", "cluster", "token", "confirm", ".", "--all")
    with client() as admin:
        assert admin.job(job).result(timeout=90).estimate == 0.75
    assert not any("a reducer ended" in pods.log(name) for name in pods.names)


if __name__ == "__main__":
    follow_the_manual(Path(sys.argv[1]), sys.argv[2])
