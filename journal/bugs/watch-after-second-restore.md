# A watch skipped updates after a second restore of one snapshot

Found by a model that had not written the code, testing the operator's tools.

Each restore continued at the snapshot's last id plus a constant. Two clusters that restored one snapshot therefore gave the same positions to different updates, and a watcher from the first
skipped three of five updates of the second.

The voter that takes the restore now adds a random number below 2^42 to that id before it submits the command. An old position is then below the new range or above its end, and both are refused.
Two restores with a million updates each overlap with probability 5 × 10^-7. The command itself is unchanged, so this needs no format level. Ids stay below 2^53 for 2,000 restores in a chain.

Recoveries already had such an offset, and nothing else skips ids.

Test: `tests/cases/operator/watch-skips-updates-after-second-restore.sh`.
