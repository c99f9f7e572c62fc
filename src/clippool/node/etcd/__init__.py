"""Installing, starting and watching a node's member of the ledger."""
