from typing import Any

def place(
    tables: tuple[Any, ...],
    frame: tuple[bytes, bytes, int],
    wanted: tuple[int, int, int],
    edit: int,
    now: float,
) -> tuple[list[int], list[int]]: ...
