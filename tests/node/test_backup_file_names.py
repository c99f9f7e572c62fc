"""Two backups to one name never share a file."""

import pytest

from clippool.model.errors import Conflict
from clippool.node.backup import backup_file


def test_a_second_backup_to_a_name_is_refused_while_the_first_is_written(tmp_path):
    with backup_file.writing(path := tmp_path / "backup.db") as writer:
        writer.header.ledger = {b"of": b"the first"}
        for _ in range(2):
            with pytest.raises(Conflict, match="another backup"), backup_file.writing(path):
                pass
    assert backup_file.read_header(path).ledger == {b"of": b"the first"}
    assert list(tmp_path.iterdir()) == [path]


def test_a_backup_clears_up_after_one_that_was_killed(tmp_path):
    for name in "backup.db.partial", "backup.db.partial.lock":
        (tmp_path / name).write_text("left")
    with backup_file.writing(path := tmp_path / "backup.db"):
        pass
    assert list(tmp_path.iterdir()) == [path] and not list(backup_file.read(path))
