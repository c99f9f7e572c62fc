"""The real archive, on files in memory that a crash rolls back to their last sync."""

import asyncio
import copy

from clippool.storage.archive import Archive


class MemoryFolder:
    def __init__(self):
        self.files = {}
        self.synced = {}

    def sizes(self):
        return {name: len(data) for name, data in self.files.items()}

    def read(self, name, offset=0, size=None):
        return self.files.get(name, b"")[offset : None if size is None else offset + size]

    def write(self, name, offset, data, *, sync):
        if name not in self.files:
            raise FileNotFoundError(name)
        old = self.files[name]
        self.files[name] = old[:offset].ljust(offset, b"\0") + data + old[offset + len(data) :]
        if sync:
            self.synced[name] = self.files[name]

    def truncate(self, name, size):
        self.replace(name, self.files[name][:size])

    def replace(self, name, data):
        self.files[name] = self.synced[name] = data

    def remove(self, name):
        self.files.pop(name, None)
        self.synced.pop(name, None)


class ArchiveDisk:
    """Outlives the processes that open it. A wiped disk is a new one, and an old one is a `copy`."""

    def __init__(self):
        self.folders = {kind: MemoryFolder() for kind in ("results", "counted", "late")}

    def copy(self):
        return copy.deepcopy(self)

    def lose_power(self):
        for folder in self.folders.values():
            folder.files = dict(folder.synced)

    def flip_bit(self, random):
        folder, name = random.choice([(f, name) for f in self.folders.values() for name in sorted(f.files)])
        data = bytearray(folder.files[name])
        if not data:  # a file that has just been made has no bit to flip
            return
        data[random.randrange(len(data))] ^= 1 << random.randrange(8)
        folder.replace(name, bytes(data))


class MemoryArchive(Archive):
    """`pause` is awaited before and after each piece of work. It may take time, or raise `OSError`."""

    def __init__(self, disk=None, on_damage=lambda: None, pause=lambda: asyncio.sleep(0), segment_records=16):
        async def run(work):
            await pause()
            done = work()
            await pause()
            return done

        self.disk = disk or ArchiveDisk()
        super().__init__(self.disk.folders.__getitem__, on_damage, run, run, segment_records)
