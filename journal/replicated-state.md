# The replicated state: one copy-on-write sorted map

## Problem

Readers need a consistent view of up to 200,000 refs while entries are applied. A failed command must
change nothing. The state must be stored, sent as a snapshot and run in a simulation, and new kinds of
command (tokens, protected refs, locks) must be cheap to add.

## Options

| Option | Against |
|---|---|
| A struct of typed containers under a read-write lock | A long listing blocks pushes. Each new table needs its own undo, persistence and snapshot code |
| RocksDB as the state, with its snapshots | A full disk or a flipped bit stops reads of data that peers also have. The simulation would run on a substitute |
| A persistent balanced tree | About 20 allocations per write, and no packaged ordered one |
| **A sorted vector of shared leaves of up to 512 pairs** | A copy costs one pointer per leaf, so it is linear, with a small constant |

Only the last was built. A snapshot for readers is a copy. Rollback is a copy. Persistence is the
difference between two copies, which skips shared leaves; so it runs on its own thread, and a failed
write needs no journal, since the next difference includes it. A command is one struct with `apply`.

With 200,000 refs and their audit records (600,000 pairs), one run on a loaded machine:

| Operation | Time |
|---|---|
| Copy | 6 µs |
| Apply an entry with one ref update, including two copies | 20 µs |
| List one prefix with one ref | 0.2 µs |
| List all refs | 24 ms |
| Apply the push that creates them (13.5 MB, 26 parts) | 0.6 s |
| Encode the snapshot (39 MB) | 0.14 s |
| Save to, and load from, RocksDB | 0.5 s, 1.0 s |

I had estimated 100 µs for the copy and planned an undo log in case it mattered. It does not.

## What went wrong

On a disk with no free byte, nodes died with SIGABRT. Debian builds RocksDB with assertions, and its
info logger goes on writing to its file after a failed write, which trips one. The store now supplies its
own logger. The fault harness had seen 6 aborts in 4 such faults; afterwards there were none in 3.

RocksDB's checksums cover each file, not the set of files, so a directory that was copied while in use
could in principle load with a gap. One extra key holds the XOR of all pairs' checksums. That was
reasoned, not observed.
