"""Inferring a read plan. Only this package guesses what a column means."""
