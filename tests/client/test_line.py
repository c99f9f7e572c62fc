"""A line never holds up a writer, and gives its reader each whole piece of news."""

import os
import sys

import pytest

from clippool import line, lineage
from clippool.client import relay


@pytest.fixture(params=["memory", "a temporary file"])
def reader(request, monkeypatch):
    if request.param != "memory":
        monkeypatch.delattr(os, "memfd_create", raising=False)
    yield (reader := line.Reader())
    for descriptor in reader.line.file, reader.line.bell, reader.bell:
        os.close(descriptor)


def test_a_parent_that_does_not_read_holds_up_no_child(reader, monkeypatch):
    monkeypatch.setattr(lineage, "lines", [reader.line])
    parent = relay.ToParent(relay.Owner(0, 0))
    assert all(parent.tell("taken", None, "j", bytes(100)) for _ in range(50_000))
    assert len(list(reader.read())) == 50_000


def test_a_writer_that_is_killed_at_any_byte_spoils_no_other_news(reader):
    reader.line.write(b"cut short")
    text = os.pread(reader.line.file, 100, 0)
    assert list(reader.read()) == [b"cut short"]
    for size in range(len(text)):
        os.write(reader.line.file, text[:size])
        reader.line.write(b"whole")
        *torn, last = reader.read()
        assert last == b"whole" and all(b"cut short".startswith(one) for one in torn)


def test_news_that_is_read_in_mid_write_comes_whole(reader):
    os.write(reader.line.file, b"\nbmV3")
    assert not list(reader.read())
    os.write(reader.line.file, b"cw==\n")
    assert list(reader.read()) == [b"news"]


@pytest.mark.skipif(sys.platform != "linux" or not hasattr(os, "memfd_create"), reason="needs a memfd")
@pytest.mark.parametrize("reader", ["memory"], indirect=True)
def test_what_has_been_read_takes_no_space(reader):
    for _ in range(20):
        reader.line.write(news := os.urandom(line.READ_BYTES))
        assert list(reader.read()) == [news]
    assert os.fstat(reader.line.file).st_blocks * 512 < 3 * line.READ_BYTES


def test_a_writer_learns_that_the_reader_has_ended_though_it_never_heard_the_bell(reader):
    assert all(reader.line.write(b"news") for _ in range(5000))
    with open(os.devnull) as nothing:
        os.dup2(nothing.fileno(), reader.bell)
    assert not reader.line.write(b"news") and not reader.line.is_open
