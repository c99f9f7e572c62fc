"""One job at one replica: its state, when it is due to close, its redos, and its result."""
