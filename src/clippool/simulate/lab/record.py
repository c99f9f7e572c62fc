"""What one part of a run leaves in its folder, beside its logs of draws."""

from pathlib import Path

import msgspec

from clippool.model.errors import Invalid
from clippool.simulate.lab.load import Strain
from clippool.simulate.lab.shape import Lab
from clippool.simulate.lab.teams import Seen


class Usage(msgspec.Struct, frozen=True):
    """Of a run's own cluster. Cores are means over the hold, and memory is the peak of the whole run."""

    cores: float
    cores_by_reducer: dict[str, list[float]]  # by node
    peak_bytes_by_reducer: dict[str, list[int]]
    restarted: int  # reducers. The figures leave out what those used afterwards


class Record(msgspec.Struct, frozen=True, kw_only=True):
    lab: Lab
    part: int
    parts: int
    start_at: float | None
    logs: dict[str, int]  # each file's size
    strains: list[Strain]
    seen: list[Seen]  # in order. Only part 0 has any
    teams: int
    nodes: int
    usage: Usage | None

    def write(self, folder: Path) -> None:
        (folder / f"part-{self.part}.json").write_bytes(msgspec.json.encode(self))


def read_records(folder: Path) -> list[Record]:
    """Every part's, in order. Raises `Invalid` unless the folder holds one whole run."""
    try:
        records = [msgspec.json.decode(each.read_bytes(), type=Record) for each in folder.glob("part-*.json")]
        sizes = {name: (folder / name).stat().st_size for record in records for name in record.logs}
    except (OSError, msgspec.DecodeError) as error:
        raise Invalid(f"cannot read the run in {folder}: {error}") from None
    records.sort(key=lambda record: record.part)
    if len({(record.lab, record.parts, record.start_at) for record in records}) != 1:
        raise Invalid(f"{folder} must hold what the parts of one run wrote to their --out")
    if missing := set(range(records[0].parts)) - {record.part for record in records}:
        raise Invalid(f"{folder} lacks part-{min(missing)}.json")
    if cut := [name for record in records for name, size in record.logs.items() if sizes[name] != size]:
        raise Invalid(f"{folder / cut[0]} is not of the size that its part wrote")
    return records
