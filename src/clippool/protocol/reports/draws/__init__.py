"""The draws that a replica holds in memory, beside each job's reports."""
