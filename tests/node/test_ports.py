import pytest

from clippool.node import ports

pytestmark = pytest.mark.integration


def test_a_cluster_avoids_the_ports_of_outgoing_connections(tmp_path, monkeypatch):
    (path := tmp_path / "range").write_text("16384\t32767\n")
    monkeypatch.setattr(ports, "OUTGOING_PORTS", path)
    for _ in range(20):
        first, reservation = ports.reserve_free_block()
        reservation.close()
        assert first + ports.BLOCKS.step <= 16384
