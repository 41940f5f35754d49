# The refusal of a former voter advised emptying the directory with the only copy

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** After a recovery that 0.3.0 made at a new URL, `member add` refused a former voter as belonging "to another cluster", and said to give it an empty data directory. That voter had the only copy of a segment.

**Cause.** Such a recovery leaves no record from which the cluster could recognize its former voters. The manual had the right remedy, but the message asserted what the server cannot know.

**Fix.** The message says that the cluster does not know the node's history, and names the manual's remedy for a former voter first: delete only `etcd` and `state`. The refusal stays, since it keeps out another cluster's data.

**Other places.** The one other message of the server that advises an empty data directory already names the remedy for a former voter first.

**Test.** `tests/cases/known/refusal-of-former-voter-advises-data-loss.sh`.
