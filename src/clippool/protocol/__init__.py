"""The replication protocol, as state machines with no I/O. Time is an argument.

A job's id hashes to a partition, whose replicas alone hear of it (`placement`). A replica that has room
accepts it (`admission`). There the job (`job`) is a table of reports that only grows (`reports`, filled by
`ingest`), and a chain of write-once registers (`register`). The first register decides its spec, and each
later one either a redo or its result. `consensus` runs the rounds that decide the registers, and `sync`
brings a replica that has fallen behind up to date.
"""
