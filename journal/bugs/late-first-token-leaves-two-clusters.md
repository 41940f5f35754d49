# A late first token leaves two clusters (open)

Found by a model that had not written the code, testing undeclared recoveries.

All old voters are down when `recover` runs at a new URL with no option. The recovered voter acknowledges a push while it cannot reach the object store. Old voters boot, and have a quorum before the first token. They record a clone, and both clusters go on accepting pushes. `--replace` avoids it.

The recovered voter accepts pushes before it has stored a token, and the old voters see exactly what the original of a clone sees.

No fix was attempted. Two are possible:

| Fix | Cost |
|---|---|
| Refuse pushes until the first token is stored | A recovery during an outage of the store does not serve. Old voters that boot in that time still record a clone |
| Put the time of the recovered voter's first start into the token | It needs a new log entry, and the decision depends on the clocks in more cases |

`docs/guarantees.md`, the runbook and the notice of `recover` said that the window ends at the first start. They now say that it ends at the first token, as the page on the object store did.

Test, expected to fail: `tests/cases/known/late-first-token-leaves-two-clusters.sh`.
