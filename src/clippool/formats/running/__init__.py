"""Running a read plan, from a table to one report for each shard. Nothing here guesses."""
