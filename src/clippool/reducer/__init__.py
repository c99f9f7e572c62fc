"""A reducer: the asyncio shell around the state machines of `protocol`.

Nothing here touches a socket, a disk or a clock. All of that goes through `ports`, so the seeded simulation
runs this very code. `process.Reducer` puts the parts together.
"""
