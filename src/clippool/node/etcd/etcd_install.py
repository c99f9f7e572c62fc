"""Getting etcd into the user's cache.

Debian's and Ubuntu's packages meet etcd's minimum for production, and have builds for Arm. Elsewhere there is
conda-forge's, which stops at 3.4.16.
"""

import asyncio
import fcntl
import logging
import os
import shutil
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path

from clippool.model.errors import ClippoolError
from clippool.node.etcd.etcd_versions import OLDEST, text

log = logging.getLogger(__name__)

FETCH_TIMEOUT_S = 300


def cache() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "clippool"


def installed() -> list[Path]:
    try:
        return [finished.parent / "bin" / "etcd" for finished in cache().glob("etcd*/finished")]
    except RuntimeError:  # a container's user may have no home
        return []


def from_apt() -> Path:
    return _once("etcd-apt", _unpack_package)


def from_conda_forge() -> Path:
    return _once("etcd", _install_conda_package)


def _unpack_package(prefix: Path) -> None:
    """From the machine's own sources. It needs no root, and starts no service."""
    with tempfile.TemporaryDirectory(dir=cache()) as scratch:
        Path(scratch, "partial").mkdir()
        options = (
            f"Dir::State::Lists={scratch}",
            f"Dir::Cache={scratch}",
            "Acquire::Retries=0",
            "Acquire::http::Timeout=15",
        )
        apt = ["apt-get", "-qq", *(f"-o{option}" for option in options)]
        _run([*apt, "update"], scratch)
        _run([*apt, "download", "etcd-server"], scratch)
        _run(["dpkg-deb", "--extract", *map(str, Path(scratch).glob("*.deb")), "files"], scratch)
        (prefix / "bin").mkdir(parents=True)
        Path(scratch, "files/usr/bin/etcd").rename(prefix / "bin" / "etcd")


def _run(command: list[str], folder: str) -> None:
    done = subprocess.run(command, cwd=folder, capture_output=True, timeout=FETCH_TIMEOUT_S)
    if done.returncode:
        raise ClippoolError(done.stderr.decode(errors="replace")[-300:].strip())


def _once(name: str, fill: Callable[[Path], None]) -> Path:
    prefix = cache() / name
    finished = prefix / "finished"
    if not finished.exists():
        try:
            cache().mkdir(parents=True, exist_ok=True)
            with open(cache() / "lock", "w") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                if not finished.exists():
                    log.warning("fetching etcd into %s", prefix)
                    shutil.rmtree(prefix, ignore_errors=True)
                    fill(prefix)
                    finished.touch()
        except Exception as error:  # rattler's errors share no base class
            raise ClippoolError(f"fetching it into {prefix} failed ({error})") from None
    return prefix / "bin" / "etcd"


def _install_conda_package(prefix: Path) -> None:
    import rattler

    async def install() -> None:
        records = await rattler.solve(
            ["conda-forge"],
            [f"etcd >={text(OLDEST)},<4"],
            gateway=rattler.Gateway(cache_dir=cache() / "index"),
            virtual_packages=rattler.VirtualPackage.detect(),
        )
        await rattler.install(records, prefix, cache_dir=cache() / "packages", show_progress=False)

    asyncio.run(asyncio.wait_for(install(), FETCH_TIMEOUT_S))
