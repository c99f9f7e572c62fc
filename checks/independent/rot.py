"""Damages an archive as a disk would."""

PAGE_BYTES = 16384
KINDS = {"rows": 0x0D, "tree": 0x05, "index": 0x0A, "header": ord("S")}  # by a page's first byte


def zero_page(path, share, kind="rows"):
    """Of the pages of that kind, the one that is `share` of the way through the file."""
    starts = [
        at * PAGE_BYTES for at, byte in enumerate(path.read_bytes()[::PAGE_BYTES]) if byte == KINDS[kind]
    ]
    with open(path, "r+b") as file:
        file.seek(starts[int(share * len(starts))])
        file.write(bytes(PAGE_BYTES))
