"""Fault injection: kills, pauses, network cuts and disk damage for a local cluster under load."""
