"""Each job's table of draws: as a replica holds it, and as a leader fences, reads and writes it."""
