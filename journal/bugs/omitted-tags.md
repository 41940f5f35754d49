# A clone lacked a tag that the server had listed

Found by a model that had not written the code, testing edges and retention.

**How it showed.** `git clone --depth 1` exited with 0 and had no tag, on an edge that was still downloading a large push to another branch. The same happened on a restarted node
after an expired tag had been pushed again.

**Causes.** `Fetch::add_tags` used stale refs and a stale catalog, on the assumption that Git asks again for a tag that it lacks. A single-branch clone does not. And `TagIndex::update`
scanned only new ordinals, while a revived object keeps the ordinal of its tombstone.

**Fix.** With `include-tag`, the fetch reads current refs. It waits for the catalog only if one of their tags points into the pack and is absent, so other fetches on a lagging
edge do not wait. The index scans again when the database's count of revivals has changed. A tag that it could not read had the same effect as a revived one; while there is one, the index no longer rules out
tags, and a fetch that needs it fails.

**Rejected.** A snapshot for each fetch with `include-tag`: every clone would wait for every large push. Dropping the index: each fetch would scan all tag refs.

**Cost.** One more read barrier for each fetch with `include-tag`, which therefore needs a quorum, as its ref listing does. Git's lazy fetches do not ask for tags.

**Tests.** The cases `lagging-edge-omits-acknowledged-tag` and `revived-tag-is-not-included`.
