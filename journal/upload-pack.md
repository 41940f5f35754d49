# Serving stock Git

Figures are from a shared 32-core VM, with `bench/fetch_cost.py`.

## The floor is the pack trailer

A pack ends with the hash of all its bytes, including the object count in its header, so no two
different responses share any of that work. For the 244 MB lazy fetch of the storm, SHA-1 at 1.4 GB/s is
0.17 s and the whole request took 0.32 s. In a profile SHA-1 was the largest part, then socket and file
copies, then entry checksums.

| Idea | Outcome |
|---|---|
| Entry checksums were 7% of the request | XXH3 was inlined and compiled for SSE2: 3.3 GB/s on 6 KB entries. The library's run-time dispatcher gives 38 GB/s. Entries of 200 bytes or less are unchanged. This also speeds up slices and replication |
| Cache the trailer of identical responses | Not built. In a storm no two requests are alike, and refs move between clones |
| Round requests up to a shared superset, since Git keeps extra blobs | Not built. It would trade bytes, the scarcer resource, for CPU |
| Thin deltas | Not possible for a lazy fetch, which names no haves. For other fetches a partial clone may lack the base, and then starts a nested fetch |

## Stock Git was the wrong reference for `combine:`

The differential tests failed on `combine:tree:3+blob:limit=101`: Weir sent more than Git. The same
defect was known for `sparse:oid` inside `combine:`, but it also affects `tree:N`. The tests now compare
a combination with the intersection of Git's replies to its parts, and agree.

A second surprise was found by reading, before it failed: "every part keeps the object" is not "every
part keeps it at the same path". Each path-dependent part therefore has its own pass, and the results
are intersected.

## When to say `ready`

Saying it at the first common commit ends negotiation in one round, but a client whose newest commits are
on another branch then gets its own old branch again. Weir says it when each wanted commit reaches a
common one through new commits only. Git's rule also follows old commits down to the oldest have, which
could be the whole history.

## Admission

A first version held its slot while it waited for the read barrier. Without a quorum, ref listings would
then have blocked object reads, which need none. The slot is now released for the barrier, and for the
wait on indexing in progress. The size of a pack is known only after selection, so selection runs in the
small class unless the request has no common commit, and the class is chosen again from the result.

## A depth-1 clone is not independent of depth

| Same tip, CPU s | 19,984 commits | 2 million |
|---|---|---|
| `--depth 1 --filter=blob:none` | 0.029 | 0.027 |
| `--depth 1` | 0.14 | 0.28 |

The selection reads the same trees in both. But each of the 100,000 tip blobs is stored in front of its
older versions, so in the deep history they are far apart: more read calls, and lookups in a table of 30
million ids that miss the CPU caches. Storing the tip's blobs together would need deltas that cross
segments.

## Importing

One `git push --mirror` of 2 million commits took 755 s, most of it in Git's own `pack-objects`, with 10.3
GB in Git and 5.6 GB in the server. It cannot resume. `scripts/import-repository` pushes the first-parent
chain in steps to a progress ref instead. It needs no new protocol, and the ref is the checkpoint.
docs/performance.md compares the two.
