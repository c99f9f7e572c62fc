"""Reports on the client's disk, until the service has saved them."""
