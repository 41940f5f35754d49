# A repeated `weir unlock` released the next lock, or denied its own effect

Found by models that had not written the code, losing the response while somebody else took the free lock.

## How it showed

| Command | Result of the repetition |
|---|---|
| `unlock --force` | It broke the next owner's lock too, and named only the first owner |
| `unlock` | It released the new lock of another workspace of the same identity, or said "nothing was unlocked" after it had released everything |
| `unlock --all` | "Unlocked 0 files", and `lockable` files stayed writable |

## Cause

The request named paths, and each repetition looked their locks up again.

## Fix

Every unlock lists the locks first. It now sends the greatest id that it has seen, and the server leaves newer locks alone. Ids increase, so one number does the work of a list.
The workspace's own newer locks are still released, since a delayed `weir lock` may have been granted in between. `--all` counts the locks that it has seen as released.

Nodes of 0.3.0 neither send nor read the id, and behave as before. No log entry changes.

Tests: `tests/cases/trunk/repeated-forced-unlock-breaks-next-lock.sh` and `repeated-unlock-*.sh`.
