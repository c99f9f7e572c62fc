"""The spool: a log on the client's disk, which keeps each report until the service has answered for it."""
