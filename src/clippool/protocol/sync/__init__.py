"""How a replica catches up: from its own log, from a donor, and by anti-entropy."""
