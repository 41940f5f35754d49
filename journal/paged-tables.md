# The object index within a memory budget

Figures are for the `deep` preset: 2 million commits and 29.8 million objects.

## Problem

After chunks had moved to disk, a node still held 2.8 GB of anonymous memory outside `cache.memory`. The parts below are
computed from the sizes of the structures. The totals are `RssAnon` after a restart and the first fetch, less the caches.

| | Before, MB | After, MB | How |
|---|---|---|---|
| Entry records | 715 | 3 | Paged, with a checksum and a slot for each page |
| Ids | 596 | 2 | The same |
| Hash table | 537 | 372 | Sized for a load of 0.64 to 0.8, not to a power of two |
| Location of each ordinal | 238 | 6 | Runs of 256 |
| Ordinal of each entry | 119 | 0 | One number, if they are consecutive |
| Type and kind | In the records | 30 | One byte, so that scans by type read no page |
| History index | 380 | 380 | Every clone and every mark scans all of it |
| Free inside malloc's arenas | 115 | 0 | `malloc_trim` after a large update, measured by itself |
| Everything else, by difference | 110 | 107 | |
| Measured total | 2,810 | 900 | |

## Options for the tables

| Option | Verdict |
|---|---|
| Objects in RocksDB, like chunks | Reasoned about. A lookup takes microseconds, and loading the history index makes 32 million |
| A mapped file, with a checksum for each record in memory | Reasoned about. An I/O error or a truncated file becomes SIGBUS, eviction to the object store replaces files, and no budget applies |
| Pages in the existing LRU cache | Reasoned about. A lock and a reference count for each 24-byte read; those locks are already 40% of building the history index |
| Pages at fixed addresses, evicted with `madvise` | Reasoned about. Each eviction interrupts every core, and each load faults |
| A pool of frames, read optimistically | Chosen. A hit copies the bytes and reads the page's slot again, so readers need no lock, pin or epoch |

The segment format did not change: the checksums of the pages are computed when the footer's checksum is verified. So there
is no migration, and a start still reads every table once. Storing the hash table would avoid that, but the start takes
under 3 s of its 10.

The hash table stays in memory because a push is nearly all misses, and its 32 bits of hash answer 99% of them with no I/O.

## What it changed elsewhere

- **A lookup can now fail.** Only one step of an index update reads ids, and it undoes itself. A damaged page is read from a peer
  like any other range. The price: a lone voter could rewrite a rotten table from memory, and now cannot.
- **Loading the history index** would have read a random page of ids for each of 30 million objects. It confirms only each commit.
  By the closure invariant the rest is present, so a hash with one candidate needs no id. That load makes 40,000 page reads.
- **The default of `cache.memory`** went from an eighth to a quarter of the limit, since the tables are now inside it.

## Wrong guesses

- I expected the building of the history index to thrash, with 470 MB of pages for 1,311 MB of tables. It made 532,000 page
  reads, 1.7 times the number of pages, and took 527 CPU-seconds; an earlier run with everything in memory took 494. Consecutive
  commits use consecutive entries of the same families.
- The first clone after a start slowed from 6.3 to 8.7 s: one thread cut every segment into slices, and now missed the cache for
  each page. Cutting the segments in parallel and taking types from memory, changed together, gave 5.2 s. These are single
  runs on a shared machine; [figures-0.2.0.md](figures-0.2.0.md#2-million-commits) has the quiet ones.
- A failed update undid only its objects. Its segments of chunks stayed visible, and if a merge replaced one before the retry,
  no later change removed it. A review found that; the update now takes them out again.
- A scrub read 64 pages at a time, and needed one copy with all of them intact. It now falls back to single pages.
- The pool was first one writable mapping of its whole capacity, which `RLIMIT_DATA` counts at once. It now grows in steps.

## Still outside the budget

The rows above, and about 30 bytes for each blob version once a prefetch has been predicted. Ordinals that a merge has moved
take 12 bytes each until the next start.
