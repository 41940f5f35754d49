# A push fails if the server's copy of one of its objects is collected

**Open. Found by** a model that had not written the code, [checking changed tests](../changed-fault-tests.md). A push that contained all of its objects was refused with
"garbage collection deleted ID, which the push needs; push again". Nothing is lost, and a second push succeeds.

**Cause.** The ingest stores no second copy of an object that the repository has, even if nothing reaches it. If a sweep deletes it before the commit,
`IngestedPack::revalidate` finds it gone.

**Why it is open.** No fix was tried. The push would have to copy such objects from its old snapshot into a new segment, and replicate that before its next attempt to commit.

**Test:** the case `push-of-collected-duplicate-is-refused` failed 3 of 3 runs.
