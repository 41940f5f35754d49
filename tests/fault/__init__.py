"""Checks the guarantees of docs/guarantees.md from outside, using only the standard library."""
