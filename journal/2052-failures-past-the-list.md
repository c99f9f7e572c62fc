# Failures past the 100,000 that a result lists

A result lists at most 100,000 failures, and did not say that there were more (entry 1525).

Storing the rest in slices beside the result would need its own archive, repair and backup, for texts that no figure uses. It was not built. Each job already keeps one bit for each shard that ever failed,
so the result now counts its missing ones, in `failed_shards`. The length of the list became a documented limit. A job that 0.9 accepted has no such bits, and counts only its listed failures.
