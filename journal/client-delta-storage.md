# Storing a received delta

## Problem
A changed file arrives as a delta against a blob that the workspace has in another pack. Git requires a
pack on disk to hold the bases of its deltas, so the delta cannot be stored as it came.

## Options
Commit `b46ffd1` has a switch for each. One sync of the `storm` merge on tmpfs: 40,000 files, 505 MB of
content, 86 MB received. Three runs each, in turn, at a load average of 160 to 220, so only CPU time and
size can be compared.

| Option | User s | System s | Added to `.git/objects` |
|---|---|---|---|
| Compress the new blob, at libdeflate's level 1 | 5.35, 4.90, 5.34 | 2.04, 1.97, 2.45 | 244 MiB |
| Store the new blob uncompressed | 2.53, 2.52, 2.38 | 2.33, 2.58, 2.58 | 484 MiB |
| **Copy the base's compressed entry, then the delta** | 2.51, 2.49, 2.55 | 1.96, 1.94, 2.20 | 253 MiB |

The copy has the CPU time of not compressing and, within 4%, the size of compressing. The base is then
on disk twice until a repack.

The delta's bytes are kept as they came; only its header changes, from REF_DELTA to OFS_DELTA.

## Limits of the choice
- A base that is itself a delta is not copied, since chains would grow with every sync. That blob is
  compressed, so a file that changes in every sync alternates between the two forms. The benchmarks
  start from a clone, and do not show the mix.
- Trees that arrive as deltas are stored whole and uncompressed. They are mostly ids, and compressing
  them would save an eighth.

## Reasoned about only
| Option | Why not |
|---|---|
| Keep the thin delta in a store of Weir's own | Stock Git could not read the blob, and would fetch it again |
| Store nothing, since the file is in the working tree | `git diff` and `git stash` would need the network after an edit, and recovery from a crash needs the old content |
| Read the base from the working file instead of inflating it | The profile suggests 6% of a sparse sync. The stored pair would no longer be the one whose result was hashed, the entry's length would need a reverse index, and a cold cache would read both copies |
