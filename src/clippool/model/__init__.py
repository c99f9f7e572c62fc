"""The data types that all packages share, and small utilities for logs and files.

Start at `spec.py` for what a team submits, `report.py` for what a worker sends, and `result.py` for what a
closed job gives. `limits.py` has the limits on input, and `errors.py` the exceptions.
"""
