"""An open bug in how a task's process sees SIGTERM. The README's known issues describe it."""

import ctypes
import signal

import pytest

from tests.worker.test_notices import watching


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="native code takes the handler from Python")
def test_a_sigterm_is_noticed_though_a_native_library_handles_it():
    handler = ctypes.CFUNCTYPE(None, ctypes.c_int)(lambda _: None)
    with watching() as notices:
        ctypes.CDLL(None).signal(int(signal.SIGTERM), handler)
        signal.raise_signal(signal.SIGTERM)
        assert notices.take()
