"""The child that shows a worker a SIGTERM."""

import os
import select

import pytest

from clippool.worker.witness import Witness


@pytest.mark.integration
def test_it_ends_quietly_if_its_worker_dies_with_an_answer_unread(capfd):
    witness = Witness()
    witness._socket.send(b"?")
    select.select([witness._socket], [], [])
    witness._socket.close()
    assert os.waitpid(witness._pid, 0)[1] == 0 and not capfd.readouterr().err
