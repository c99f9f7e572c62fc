"""Each way to install gives a working command, in a new environment outside the checkout."""

import os
import shutil
import subprocess
import sys
import tomllib
import zipfile
from pathlib import Path

import pytest

pytestmark = pytest.mark.integration

ROOT = Path(__file__).parent.parent


def run(*command, cwd, code=0, **extra_env):
    env = {name: value for name, value in os.environ.items() if name not in ("PYTHONPATH", "CLIPPOOL_URL")}
    done = subprocess.run(command, cwd=cwd, env=env | extra_env, capture_output=True, text=True)
    assert done.returncode == code, (done.stdout + done.stderr)[-4000:]
    return done.stdout + (done.stderr if code else "")


@pytest.fixture
def source(tmp_path):
    """A copy of the working tree's package, so that builds leave nothing behind and see no stale files."""
    source = tmp_path / "source"
    shutil.copytree(
        ROOT / "src", source / "src", ignore=shutil.ignore_patterns("__pycache__", "*.egg-info", "*.so")
    )
    for path in ROOT.iterdir():
        if path.is_file() and path.name != ".git":  # in a worktree, `commit` would follow it to the branch
            shutil.copy(path, source)
    (source / "client").mkdir()
    shutil.copy(ROOT / "client/pyproject.toml", source / "client")
    (source / "client/src").symlink_to(os.readlink(ROOT / "client/src"))
    return source


def project(folder):
    return tomllib.loads((ROOT / folder / "pyproject.toml").read_text())["project"]


def install_and_run_the_demo(requirement, tmp_path, *options):
    run(sys.executable, "-m", "venv", "venv", cwd=tmp_path)
    run(tmp_path / "venv/bin/pip", "install", "--quiet", *options, requirement, cwd=tmp_path)
    assert list(tmp_path.glob("venv/lib/*/site-packages/clippool/py.typed"))
    (elsewhere := tmp_path / "elsewhere").mkdir()
    assert "truth" in run(tmp_path / "venv/bin/clippool", "demo", cwd=elsewhere).lower()
    assert not list(elsewhere.iterdir())


def test_a_wheel_holds_every_file_and_runs_the_demo(source, tmp_path):
    package = source / "src"
    files = {
        str(path.relative_to(package))
        for path in package.rglob("*")
        if path.is_file() and path.suffix != ".c"
    }
    run(sys.executable, "-m", "build", "--outdir", tmp_path / "dist", source, cwd=tmp_path)
    (wheel,) = tmp_path.glob("dist/*.whl")
    with zipfile.ZipFile(wheel) as archive:
        assert files - set(archive.namelist()) == set()
    install_and_run_the_demo(wheel, tmp_path)


def commit(source):
    run("git", "init", "--quiet", cwd=source)
    run("git", "add", ".", cwd=source)
    identity = ("-c", "user.name=test", "-c", "user.email=test@example.invalid", "-c", "commit.gpgsign=false")
    run("git", *identity, "commit", "--quiet", "--message", "test", cwd=source)
    return f"git+{source.as_uri()}"


def test_an_install_from_git_runs_the_demo(source, tmp_path):
    install_and_run_the_demo(commit(source), tmp_path)


EVERY_MODULE = """
import pkgutil, sys, clippool
from importlib import import_module
for module in pkgutil.walk_packages(clippool.__path__, "clippool."):
    if not module.name.endswith(("__main__", *sys.argv[1:])):
        import_module(module.name)
"""
TASK = "def run(shard):\n    yield from [0, 1] * 10\n"


def use_the_clients_verbs(tmp_path, cluster, name):
    def clippool(*arguments):
        return run(tmp_path / "venv/bin/clippool", *arguments, cwd=tmp_path, **cluster.env())

    (tmp_path / "a.csv").write_text("shard,estimate,precision,n\n0,0.3,80,20\n1,0.4,80,20\n2,0.5,80,20\n")
    (tmp_path / "light_task.py").write_text(TASK)
    for verb in ("submit", "jobs", "worker", "explain", "pool"):
        assert "--help" in clippool(verb, "--help")
    assert "0.4" in clippool("pool", "a.csv")
    spec = ("--shards", "3", "--deadline", "600", "--rollouts-per-shard", "20")
    clippool("submit", name, *spec, "--value-range", "0", "1", "--label", "a=b")
    clippool("report", "a.csv", "--job", name)
    assert "final" in clippool("result", name)
    clippool("verify", name)
    command = [tmp_path / "venv/bin/clippool", "worker", "--task", "light_task:run"]
    with subprocess.Popen(command, cwd=tmp_path, env=os.environ | cluster.env()) as worker:
        try:
            clippool("submit", f"{name}-2", *spec, "--task", "light_task:run", "--wait", "--timeout", "120")
        finally:
            worker.terminate()
    assert "difference" in clippool("compare", name, f"{name}-2")


@pytest.mark.skipif(
    sys.version_info >= (3, 13), reason="does not apply: the lowest versions have no wheels for this Python"
)
def test_the_lowest_versions_that_are_allowed_work(source, tmp_path, cluster, name):
    bounds = project(".")["dependencies"]
    assert all(">=" in bound for bound in bounds)
    (tmp_path / "lowest.txt").write_text("\n".join(bound.replace(">=", "==") for bound in bounds))
    install_and_run_the_demo(source, tmp_path, "--constraint", "lowest.txt")
    run(tmp_path / "venv/bin/python", "-c", EVERY_MODULE, ".inspect", ".lm_eval", cwd=tmp_path)
    use_the_clients_verbs(tmp_path, cluster, name)


def test_the_light_client_has_the_bounds_of_the_full_install():
    light = project("client")
    bounds = {*light["dependencies"], *light["optional-dependencies"]["parity"]}
    assert bounds < set(project(".")["dependencies"])


def test_the_light_client_needs_no_compiler_and_nothing_of_the_server(source, tmp_path, cluster, name):
    run(sys.executable, "-m", "venv", "venv", cwd=tmp_path)
    requirement = f"{commit(source)}#subdirectory=client"
    pip = (tmp_path / "venv/bin/pip", "install", "--quiet", "--only-binary", ":all:")
    run(*pip, requirement, cwd=tmp_path, CC="false")
    (packages,) = tmp_path.glob("venv/lib/*/site-packages")
    assert "py3-none-any" in next(packages.glob("clippool_client-*/WHEEL")).read_text()
    installed = {path.name for path in (*packages.iterdir(), *(packages / "clippool").iterdir())}
    assert not installed & {
        "aiohttp",
        "cryptography",
        "grpc",
        "psutil",
        "pyeclib",
        "uvloop",
        "xxhash",
        "server",
        "node",
    }
    use_the_clients_verbs(tmp_path, cluster, name)
    for verb in ("up", "demo"):
        assert "needs the server" in run(tmp_path / "venv/bin/clippool", verb, cwd=tmp_path, code=1)


@pytest.mark.parametrize("name", ["aiohttp", "inspect-ai"])
def test_a_library_whose_private_names_are_used_has_an_upper_bound(name):
    wanted = []
    for folder in ROOT, ROOT / "client":
        project = tomllib.loads((folder / "pyproject.toml").read_text())["project"]
        for some in project["dependencies"], *project.get("optional-dependencies", {}).values():
            wanted += [one for one in some if one.startswith(name)]
    assert wanted and all(",<" in one for one in wanted)
