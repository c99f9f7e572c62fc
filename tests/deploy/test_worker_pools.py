"""The chart's pools of workers: their manifests, their command on a real cluster, and what they scale on."""

import os
import re
import subprocess
import sys

import pytest

from tests.deploy.test_chart import CHART, HELM, helm, render
from tests.fleet.test_on_cluster import SLOTS, Fleet
from tests.worker.crew import REPOSITORY, wait_for

pytestmark = [
    pytest.mark.integration,
    pytest.mark.skipif(not HELM, reason="helm is neither on PATH nor in build/helm/bin"),
]

CPU = "workers.cpu.image=i,workers.cpu.task=m:f"
GPU = (
    "workers.gpu.image=i,workers.gpu.task=m:f,workers.gpu.version=1.2,workers.gpu.has={gpu,a100},"
    "workers.gpu.processes=2,workers.gpu.concurrency=8,workers.gpu.scaling.prometheus=http://p:9090"
)


def of_kind(objects, kind):
    return [one for one in objects if one["kind"] == kind]


def test_pools_fit_the_schemas_and_no_service_or_budget_takes_a_worker_for_a_node():
    validate = pytest.importorskip("kubernetes_validate").validate
    helm("lint", "--strict", values=f"{CPU},{GPU}")
    objects = render(f"{CPU},{GPU}")
    cpu, gpu = of_kind(objects, "Deployment")
    selectors = [one["spec"]["selector"] for one in of_kind(objects, "Service")]
    selectors += [
        one["spec"]["selector"]["matchLabels"] for one in (objects[0], *of_kind(objects, "StatefulSet"))
    ]
    for pool in cpu, gpu:
        for version in "1.31", "1.37":
            validate(pool, version, strict=True)
        pod = pool["spec"]["template"]
        assert not any(one.items() <= pod["metadata"]["labels"].items() for one in selectors)
        assert [one["key"] for one in pod["spec"]["volumes"][0]["secret"]["items"]] == ["ca.pem"]
    assert cpu["spec"]["replicas"] == 1 and "replicas" not in gpu["spec"]


def test_a_pool_scales_from_zero_on_the_jobs_that_need_what_it_has():
    objects = render(f"{CPU},{GPU},workers.cpu.scaling.prometheus=http://p:9090")

    def counts(scaler, **labels):
        query = scaler["spec"]["triggers"][0]["metadata"]["query"].replace("\\\\", "\\")
        return all(
            re.fullmatch(re.search(f'{name}=~"(.*?)"', query)[1], text) for name, text in labels.items()
        )

    cpu, gpu = of_kind(objects, "ScaledObject")
    assert [counts(gpu, need=need) for need in ("", "gpu", "a100,gpu", "gpu,tpu")] == [
        False,
        True,
        True,
        False,
    ]
    assert [counts(gpu, version=one) for one in ("", "1.2", "132")] == [True, True, False]
    assert counts(cpu, need="", version="") and not counts(cpu, need="gpu") and not counts(cpu, version="1.2")
    assert gpu["spec"]["scaleTargetRef"]["name"] == of_kind(objects, "Deployment")[1]["metadata"]["name"]
    assert (gpu["spec"]["minReplicaCount"], gpu["spec"]["triggers"][0]["metadata"]["threshold"]) == (0, "16")


@pytest.mark.parametrize(
    "values", ["workers.a.image=i", "workers.a.task=m:f", f"{CPU},workers.cpu.replica=3"]
)
def test_a_pool_with_a_missing_or_mistyped_setting_is_refused(values, capfd):
    with pytest.raises(subprocess.CalledProcessError):
        render(values)
    assert re.search(r"set workers\.a\.|has no setting replica", capfd.readouterr().err)


def test_a_pods_command_finishes_its_rollouts_after_a_sigterm(cluster, tmp_path):
    fleet = Fleet(cluster, tmp_path)
    values = (
        f"workers.a.image=i,workers.a.task={fleet.task},workers.a.concurrency={SLOTS},workers.a.has={{gpu}}"
    )
    [pool] = of_kind(render(values), "Deployment")
    words = pool["spec"]["template"]["spec"]["containers"][0]["command"]
    words = [
        one.replace("$(POD_NAME)", name := fleet.module).replace("$(NODE_NAME)", "host") for one in words
    ]
    env = os.environ | cluster.env() | {"PYTHONPATH": str(REPOSITORY), "WHO": name}
    pod = fleet.workers[name] = subprocess.Popen([sys.executable, "-m", *words], cwd=tmp_path, env=env)
    try:
        job = fleet.submit(held_from=0)
        fleet.wait_until_held(0, workers=1)
        pod.terminate()
        wait_for(
            lambda: [(one.activity, one.has) for one in fleet.statuses().values()] == [("draining", ("gpu",))]
        )
        fleet.release()
        assert pod.wait(60) == 0
        assert (
            sum(score is not None for score in job.rollouts().to_dict()["score"])
            == len(fleet.starts())
            == SLOTS
        )
        job.cancel()
    finally:
        fleet.kill(name)
        fleet.client.close()


def test_a_pools_version_may_be_a_date():
    values = "{image: {repository: r}, workers: {p: {image: i, task: 'm:f', version: 20270110}}}"
    command = [HELM, "template", "evals", CHART, "--kube-version=1.31.0", "--values=-"]
    made = subprocess.run(command, input=values, text=True, capture_output=True, check=False)
    assert "--task-version=20270110" in made.stdout
