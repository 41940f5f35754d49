"""Helpers for tests that drive real Weir processes."""

from support.cluster import Cluster, Node
from support.git import Git, GitRepository
from support.http import Response, send_request
from support.programs import find_program, run_command, run_weir
from support.waiting import wait_until

__all__ = [
    "Cluster",
    "Git",
    "GitRepository",
    "Node",
    "Response",
    "find_program",
    "run_command",
    "run_weir",
    "send_request",
    "wait_until",
]
