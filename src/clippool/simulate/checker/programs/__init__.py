"""Programs that use only the public API, so that the load can run them on an older release too."""
