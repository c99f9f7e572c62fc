"""The replication protocol, as state machines with no I/O. Time is an argument.

A job's id hashes to a partition (`partitions`), whose replicas alone hear of it. At each replica a job
(`job`) is a table of reports that only grows (`tables`), and a chain of write-once registers (`register`).
The first register decides its spec, and each later one either a redo or its result. `replica` answers
requests, `proposer` starts the `rounds` that decide the registers, and `recovery` says when a replica that
has come back may vote.
"""
