# A push through an edge failed when its voter was removed

Found by a model that had not written the code, testing changes of the membership.

`member remove` named the voter to which an edge was forwarding a push of stock Git. The push failed after 10 s with "is not current". Killing that voter instead let it succeed.

**Cause.** The edge repeated a push only after a transport error. A voter that is removed, or is cut off from the others during the upload, answers in good order, and the edge relayed that answer.

**Fix.** After a failed report or status 503 in the first attempt, the edge asks that voter for a read barrier. If it has no quorum and another voter has, the edge repeats the push under the same nonce, as after a transport error.

**Rejected.** A report has no error code, so the edge cannot tell the cause from its text. The voter could close the connection instead of reporting, but with no quorum anywhere each definite refusal would become an unknown outcome.
The first draft called `choose_voter`, which retries while no voter has a quorum, and would have delayed the report for that long without a keepalive.

**Cost.** One barrier after each failed forwarded push, and up to 4 s for each voter while there is no quorum. Only the first attempt is replaced in this way.

**Test.** The case `edge-push-fails-when-its-voter-is-removed`, which fails without the fix.
