"""Parquet, through pyarrow. A struct reads like a JSON object, so a dotted path reaches its fields."""

from itertools import takewhile
from pathlib import Path
from typing import BinaryIO
from urllib.parse import unquote

from clippool.formats.readers.sources import Torn
from clippool.formats.table import Table
from clippool.model.errors import Invalid

MAGIC = b"PAR1"
_NULL_PARTITION = "__HIVE_DEFAULT_PARTITION__"


def read(file: BinaryIO, path: Path | None) -> Table:
    try:
        import pyarrow
        import pyarrow.parquet
    except ImportError:
        raise Invalid("it is a Parquet file, which needs pyarrow: install the `parquet` extra") from None
    file.seek(-len(MAGIC), 2)
    if file.read() != MAGIC:
        raise Torn("it is a Parquet file that is cut short, and only its end would say how to read it")
    try:
        table = pyarrow.parquet.ParquetFile(file).read()
        columns = {name: table[name].to_pylist(maps_as_pydicts="strict") for name in table.column_names}
    except (pyarrow.ArrowException, OSError, KeyError, ValueError) as error:
        raise Invalid(f"the Parquet file is damaged: {str(error).strip()!r}") from None
    for name, value in _partitions(path).items() if path else ():
        columns.setdefault(name, [value] * table.num_rows)
    return Table(columns, lambda row: f"row {row + 1}")


def _partitions(path: Path) -> dict[str, str | None]:
    """A partitioned data set keeps some columns only in its folders' names.

    >>> _partitions(Path("runs/model=org%2Fa/part-0.parquet"))
    {'model': 'org/a'}
    """
    folders = takewhile(lambda name: "=" in name, reversed(path.absolute().parent.parts))
    pairs = (map(unquote, name.split("=", 1)) for name in folders)
    return {name: None if value == _NULL_PARTITION else value for name, value in pairs}
