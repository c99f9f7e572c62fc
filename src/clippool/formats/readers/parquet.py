"""Parquet, through pyarrow. A struct reads like a JSON object, so a dotted path reaches its fields."""

from typing import BinaryIO

from clippool.formats.readers.sources import Torn
from clippool.formats.table import Table
from clippool.model.errors import Invalid

MAGIC = b"PAR1"


def read(file: BinaryIO) -> Table:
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
    return Table(columns, lambda row: f"row {row + 1}")
