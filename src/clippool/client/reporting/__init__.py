"""The reporter, and the queue from which it sends reports."""
