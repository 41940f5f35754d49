# Pushes of many refs exhausted every voter

Found by a model that had not written the code, testing limits. Two or three pushes of 500,000 refs aborted voters with 2 GiB, often all at once.

Every node holds the replicated state in memory, and must apply every committed command. Nothing bounded it. A ref update writes three records and takes about 800 bytes, until its record of the change expires.

## Fix

`OrderedMap` keeps an estimate of its memory. A push that sets more than 16 refs is refused, before its commit, if it would take the state past a quarter of the node's memory limit. The estimate counts bytes, not refs, so it covers long names,
other repositories, and repeated updates of the same refs. Deletions and small pushes always pass, so a cluster that is past the share goes on working.

The check cannot be part of applying the command: nodes have different limits, and would diverge.

Not solved: pushes that are checked at the same time do not see each other, the executing voter knows only its own limit, and locks and small pushes are not bounded.

Cost: a push of 1,000,000 refs needs a limit of about 3 GiB.

Test: `test_refs_that_exceed_a_share_of_the_memory_are_refused`.
