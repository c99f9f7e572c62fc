"""Paxos on each job's registers: the replica that votes, and the proposer that runs the rounds."""
