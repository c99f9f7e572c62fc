"""A SIGTERM in the task's process is seen before the next score, whoever handles it."""

import os
import signal
from contextlib import contextmanager
from unittest.mock import patch

import pytest

from clippool.worker.notice import Notices


@contextmanager
def watching():
    handler, wakeup_fd = signal.getsignal(signal.SIGTERM), signal.set_wakeup_fd(-1)
    with patch.object(os, "register_at_fork"):
        notices = Notices(lambda: None)
    with notices._reader, notices._writer:
        try:
            yield notices
        finally:
            signal.signal(signal.SIGTERM, handler)
            signal.set_wakeup_fd(wakeup_fd)


@pytest.mark.parametrize("team_takes", ["nothing", "the handler", "the wakeup socket"])
def test_a_sigterm_is_noticed(team_takes):
    with watching() as notices:
        if team_takes == "the handler":
            signal.signal(signal.SIGTERM, lambda *_: None)
        elif team_takes == "the wakeup socket":
            signal.set_wakeup_fd(-1)
        assert not notices.take()
        signal.raise_signal(signal.SIGTERM)
        assert notices.take() and not notices.take()
