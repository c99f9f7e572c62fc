"""The entry point of a reducer process, which a node's supervisor starts."""

import clippool.server._arenas  # noqa: F401  first, so that the other modules' objects get huge pages too
from clippool.server.main import main

main()
