"""Checks a record against the guarantees. It needs no cluster."""
