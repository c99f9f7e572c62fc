"""Loads that a scheduler is likely to handle badly."""
