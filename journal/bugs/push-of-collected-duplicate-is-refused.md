# A push failed if the server's copy of one of its objects was collected

**Found by** a model that had not written the code, [checking changed tests](../changed-fault-tests.md). A push that contained all of its objects was refused with
"garbage collection deleted ID, which the push needs; push again". Nothing was lost, and a second push succeeded.

**Cause.** The ingest stores no second copy of an object that the repository has, even if nothing reaches it. If a sweep deleted it before the commit,
`IngestedPack::revalidate` found it gone.

**Fix.** The push still holds the reader of its verification, which sees no later deletion. After a change of epoch it copies each deleted dependency from there into new segments,
with the deleted objects and chunks that it reaches. The walk stops at present objects, which become dependencies, so the closure invariant holds and a further sweep is handled alike.
The segments are replicated and committed with the others, and the checks see them as pushed objects. Uploads of large files take the same path.

An object that the pack only names is restored too. The result is that of a push that commits just before the sweep, which was always possible.

**Rejected.** Storing every duplicate would make each push pay for a rare race. Keeping the pack for a second ingest would double its disk space.

**Cost.** Restored objects are stored whole, by one thread.

**What remains.** The push is still refused if the old copy is unreadable by then, or if the same push has already replaced damaged entries: there an empty list of segments
is what prevents the deletion of its own copies. Nothing is restored for a sweep that ends before the push's verification begins, or for a new ref value that the pack neither holds nor names.
A push still fails after [8 interruptions](new-locks-starve-large-push.md).

The refusal for an unreadable old copy is the documented outcome of a push that needs a just-deleted object: it names the object and changes nothing, and its repetition stores the bytes. It breaks no promise, so the README does not list it.

**Tests:** the case `push-of-collected-duplicate-is-refused`, which failed 3 of 3 runs before the fix, and now also has a chunked file and a clone with `fsck`; `Ingest.RestoresTheClosureOfDeletedDependencies`.
