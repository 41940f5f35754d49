# After a name had moved to another cluster, pushes went to the old one

Known from the journal, where a fix was rejected for its timeout. A model that had not written the code reproduced it: 6 of 12 acknowledged pushes were absent at the remote's URL.

## Cause

A workspace spreads its commands over the nodes that it remembers, and learns of a move only when one happens to reach the name.

## Fix

Before a push, a submit, a lock or an unlock, the client asks the node in the URL for its node list, unless that node has answered this process already. The response states the history, and the existing rules switch to it.
The node list needs no quorum, so a node that is merely cut off from its peers answers at once. A refusal of the repository or the token fails the write, as it would if the write had chosen that node.

Forwarded writes and a submit's call to another voter now carry `Weir-If-History` too, so a node never passes a write to another cluster that has taken over a member's address. That has no test of its own.

## What remains

If the name does not answer, or its certificate is not trusted, the write goes to the remembered nodes. That cannot be told from the loss of one node, which must stop no write. Fetches are not checked:
that would send every client of a fleet to one node, and a far site's across the wide-area link.

## Cost

One request, and often a connection, for each write. While the node in the URL is silent, each write waits 2 s.

Test: `tests/cases/known/push-reaches-old-cluster-after-name-moves.sh`.

`push-reaches-old-cluster-while-moved-name-is-down.sh` shows what remains, and is expected to fail.
No change to the client or the servers can fix it and keep failover. In that script the name reaches the new cluster only after the push has ended. Until then the client and the old cluster see exactly what they see
when the node in the URL is down and nothing has moved, where the push must succeed. Only the operator knows of the move, and tells it by stopping the old cluster.
