from collections.abc import Callable

def walk(
    frames: bytearray, crc: int, extend: Callable[[int, bytes], int], /
) -> tuple[list[tuple[int, bytes]], int, int, bool]: ...
