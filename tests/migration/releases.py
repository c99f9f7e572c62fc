"""Real older releases, built from this repository's history, and a stand-in for the next release."""

import atexit
import compileall
import contextlib
import functools
import io
import os
import shutil
import subprocess
import sys
import sysconfig
import tarfile
import tempfile
from pathlib import Path

import pytest

import clippool
from clippool.model.spec import FORMAT
from clippool.node.ports import LOOPBACK, reserve_free_block

COMMITS = {
    "0.3.0": "2ec590d",
    "0.4.0": "e607ba3",
    "0.5.1": "48b8a5d",
    "0.6.0": "fb47066",
    "0.7.0": "460ee3d",
    "0.8.0": "556f480",
    "0.9.0": "ac6baf4",
    "0.10.0": "eccf805",
    "0.11.0": "fef226d",
    "0.12.0": "bcee228",
    "0.13.0": "4ae64b2",
    "0.14.0": "b51f3c0",
    "0.15.0": "1329b6b",
    "0.16.0": "2663369",
}
NEXT = "999.0.0"  # this source, with a later version and a later format
ROOT = Path(__file__).parents[2]


@functools.cache
def prefix_of(release):
    """Put before a Python command, it makes that command run the release. None is this one."""
    if release is None:
        return []
    folder = Path(tempfile.mkdtemp(prefix=f"clippool-{release}-"))
    atexit.register(shutil.rmtree, folder)
    if release == NEXT:
        _copy_as_next(folder / "src" / "clippool")
    else:
        _build(release, folder)
    compileall.compile_dir(folder, quiet=2)  # or, without leave to write bytecode, each process would compile
    paths = filter(None, [str(folder / "src"), os.environ.get("PYTHONPATH")])
    return ["env", f"PYTHONPATH={os.pathsep.join(paths)}"]


def _copy_as_next(package):
    shutil.copytree(Path(clippool.__file__).parent, package)
    for name, old, new in (
        ("__init__.py", f'"{clippool.__version__}"', f'"{NEXT}"'),
        ("model/spec.py", f"\nFORMAT = {FORMAT} ", f"\nFORMAT = {FORMAT + 1} "),
    ):
        text = (package / name).read_text()
        assert old in text
        (package / name).write_text(text.replace(old, new))


def _build(release, folder):
    if release == "0.3.0":
        pytest.importorskip("hpack")
    archive = subprocess.run(["git", "-C", ROOT, "archive", COMMITS[release], "src"], capture_output=True)
    if archive.returncode:
        pytest.skip(f"needs the Git history, for release {release}")
    with tarfile.open(fileobj=io.BytesIO(archive.stdout)) as packed:
        packed.extraction_filter = getattr(tarfile, "data_filter", None)  # Debian 12's Python has none
        packed.extractall(folder)
    for source in folder.rglob("*.c"):
        include, module = sysconfig.get_path("include"), source.with_suffix(".so")
        subprocess.run(["cc", "-shared", "-fPIC", "-O2", "-I", include, source, "-o", module], check=True)


def python_of(release, *arguments):
    return [*prefix_of(release), sys.executable, "-P", *map(str, arguments)]


@contextlib.contextmanager
def creator(release, folder):
    """Yields a function that has the release make a cluster's folder, on ports that stay reserved."""

    def create(nodes=3, reducers=2, ledger=3):
        options = f"port={port}, reducers={reducers}, ledger_members={ledger}"
        code = f"from clippool.node import config; config.create(folder, [{LOOPBACK!r}] * {nodes}, {options})"
        prelude = "import pathlib, sys; folder = pathlib.Path(sys.argv[1])"
        subprocess.run(python_of(release, "-c", f"{prelude}; {code}", folder), check=True)

    port, reservation = reserve_free_block()
    with reservation:
        yield create
