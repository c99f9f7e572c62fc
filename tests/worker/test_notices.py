"""A SIGTERM in the task's process is seen before the next score, whoever handles it."""

import asyncio
import os
import select
import signal
from contextlib import closing, contextmanager
from unittest.mock import patch

import pytest

from clippool.worker.notice import Notices
from clippool.worker.witness import Witness


@contextmanager
def watching():
    handler, wakeup_fd = signal.getsignal(signal.SIGTERM), signal.set_wakeup_fd(-1)
    set_handler = signal.signal
    with patch.object(os, "register_at_fork"):
        notices = Notices(lambda: None)
    with notices._reader, notices._writer:
        try:
            yield notices
        finally:
            signal.signal = set_handler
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


def test_a_sigterm_is_noticed_though_the_task_handles_it_on_its_event_loop():
    async def rollout():
        handled = asyncio.Event()
        asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, handled.set)
        signal.raise_signal(signal.SIGTERM)
        assert notices.take()
        await handled.wait()

    with watching() as notices:
        asyncio.run(rollout())


@pytest.mark.integration
def test_a_witness_tells_of_each_signal_once_and_is_replaced_if_it_is_killed():
    with closing(Witness()) as witness:
        for number in signal.SIGTERM, signal.SIGKILL, signal.SIGTERM, signal.SIGINT:
            os.kill(witness._pid, number)
            assert witness.take() == (number != signal.SIGKILL) and not witness.take()


@pytest.mark.integration
def test_a_witness_ends_quietly_if_its_worker_dies_with_an_answer_unread(capfd):
    witness = Witness()
    witness._socket.send(b"?")
    select.select([witness._socket], [], [])
    witness._socket.close()
    assert os.waitpid(witness._pid, 0)[1] == 0 and not capfd.readouterr().err
