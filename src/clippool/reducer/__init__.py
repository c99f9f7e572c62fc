"""A reducer: the server process that stores jobs, as an asyncio driver of the state machines in `protocol`.

Start at `process.py`, which puts the parts together. `jobs.py` submits, closes and reads jobs, `ingest.py`
saves reports, and `driver.py` feeds the state machines.

Nothing here touches a socket, a disk or a clock directly. All of that goes through `ports.py`, so the seeded
simulation can run this same code on fakes. `clippool.server` supplies the real ones.
"""
