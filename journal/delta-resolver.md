# One delta resolver for pushes and clones

The server resolves a pushed pack of up to tens of millions of entries, and the client resolves slices
of a few MB on every core. Both must build each object once and hash it once, in bounded memory.

## Options

| Option | Why not, or why |
|---|---|
| Read in pack order with an LRU cache of bases | Simple, but Git's packs interleave families, and a miss rebuilds a whole chain. The cost depends on the sender's order. Reasoned only. |
| A shared work queue of bases, as in `git index-pack` | Splits one giant family over threads, but takes a lock for each object. Measured below, as Git. |
| One thread for each family, depth-first | Chosen. Threads share nothing but one atomic claim for each REF_DELTA. |

Within a family, children are visited in ascending order of subtree size and a base is released when
its last child starts. That keeps at most a logarithmic number of bases in memory for OFS_DELTA packs.
The shape of a REF_DELTA family is unknown until its objects are hashed, so there is also a byte budget:
past it, waiting bases are dropped and built again from the root. A test runs with a budget of zero.

The first sketch passed a parsed header for each entry. With an object id inside, that is over 2 GB at
30 million entries. The resolver takes offsets instead, parses a header again when it needs it, and keeps
16 bytes an entry.

## Measurements

32 shared cores at a load of 20 to 50, three runs, seconds. Git's own history has 427,041 entries.

| Work | Wall | CPU |
|---|---|---|
| Resolve and hash, one thread | 7.7-7.8 | 7.7-7.8 |
| Resolve and hash, parallel | 0.52-0.95 | 7.4-8.3 |
| The same with `check_object` and an index lookup for each object | 0.76-1.48 | 10.9-11.7 |
| Reading the stream first, to find the offsets (one thread) | 3.4-4.0 | not recorded |
| `git index-pack --threads=16` 2.56, which does both passes | 8.0-10.3 | 33.1-35.3 |
| Generated history, 29.8 million entries in 3.25 GB, parallel, collecting commits | 5.9-6.7 | 64-79 |

The parallel form costs no more CPU than the serial one, and no family of either history is large
enough to dominate. A pack that is one giant family would use one core.

For a push, the serial pass that finds the entry boundaries is now most of the time. Slices avoid it:
each is a run of whole families, so the boundaries are found on all cores, and the data inflated on
the way is kept for the resolution.
