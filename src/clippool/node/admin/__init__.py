"""What an operator does to a running cluster's nodes and tokens."""
