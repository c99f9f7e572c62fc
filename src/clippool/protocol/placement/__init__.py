"""Which reducers hold each partition, which of them are alive, and when one that has come back may vote."""
