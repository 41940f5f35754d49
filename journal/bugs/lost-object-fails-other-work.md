# One lost tree failed work that did not need it

Found by a model that had not written the code, testing storage.

**How it showed.** With a side branch's tree damaged on two voters, the third could not load the repository after its disk was replaced. On a lone voter, the same damage failed `git log -p` on main.

**Causes.** A peer sent a tail only if every entry in it was intact, and a voter asked for a small segment only as a whole. The prediction for prefetch reads trees of any branch, and its error failed the request.

**Fix.** A peer sends a tail with zeros for each entry that no source has. The receiver checks the entries, and stores such a tail as damaged, so reads ask the peers again and repair continues. It never lets that tail replace
a file, which may have the last intact copy of an entry. If the whole of a small segment cannot be fetched, a voter takes its tail. An old node refuses the zeros, as it refused the cut response.
A prediction that meets unreadable bytes predicts nothing.

The same kind of failure in [merges](duplicate-copies.md) and in [eviction](unreadable-store-objects.md) is described there.

**Cost.** While no peer answers, a voter tries each small segment twice.

**Tests.** The cases `lost-tree-keeps-rejoined-voter-from-loading` and `lost-tree-of-other-branch-fails-lazy-fetches`.
