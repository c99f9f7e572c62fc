"""Figures from the counted reports of closed jobs: checking one result, and comparing two. Loads numpy."""
