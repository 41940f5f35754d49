"""A cluster of real processes on private networks and disks, and the faults applied to it."""
