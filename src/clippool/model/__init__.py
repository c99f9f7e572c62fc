"""Values that every package shares: specs, reports, results, limits and errors, and helpers for logs and
files."""
