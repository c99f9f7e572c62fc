import os
import subprocess
import sys

import pytest

from clippool.node import vectors

FOUND = "import numpy; print(*numpy.show_config(mode='dicts')['SIMD Extensions'].get('found', []))"


def environment_on(vendor, family, tmp_path, monkeypatch):
    monkeypatch.setattr(vectors, "CPUINFO", tmp_path / "cpuinfo")
    vectors.CPUINFO.write_text(
        f"processor\t: 0\nvendor_id\t: {vendor}\ncpu family\t: {family}\nmodel\t: 17\n"
    )
    return vectors.numpy_environment()


@pytest.mark.integration
def test_numpy_starts_without_avx_512_on_zen_4(tmp_path, monkeypatch):
    env = environment_on("AuthenticAMD", 25, tmp_path, monkeypatch)
    found = subprocess.check_output([sys.executable, "-Werror", "-c", FOUND], env=os.environ | env, text=True)
    assert env and "AVX512" not in found and "X86_V4" not in found


@pytest.mark.parametrize(("vendor", "family"), [("AuthenticAMD", 26), ("GenuineIntel", 6)])
def test_other_processors_keep_it(vendor, family, tmp_path, monkeypatch):
    assert environment_on(vendor, family, tmp_path, monkeypatch) == {}
