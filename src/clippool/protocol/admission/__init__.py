"""Whether a reducer has room for a new job."""
