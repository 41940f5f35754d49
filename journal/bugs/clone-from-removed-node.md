# A clone fails if the node in its URL is dead and unknown, or removed

Known from the journal. **Open.** Both proposed fixes were examined, and neither was built.

| Proposal | Why it is unsound |
|---|---|
| Use any remembered list that names the dead node | Any server can list any URL. It would get the credentials for that URL, and serve its repository, whenever the true node is down |
| Key the lists by the cluster's identity, and accept one that no longer names the node | The identity shows that the others are the same cluster, but not what the URL means now. A removed address that serves another cluster, and is down, would give a clone of the wrong repository |

A client cannot tell either case from a harmless one while the node is silent. A name that covers several nodes, or a configured list of nodes, avoids the failure.

## A third proposal
After a first clone, ask each listed node for its own list, and remember that under its URL. It is sound, since each node speaks only for itself. But it costs every fresh build agent a TLS handshake with up to 31 more nodes, some of them far, and covers neither a node that was down then nor a removed one. It was not built.

The cases `clone-from-unused-dead-node-fails` and `clone-from-removed-node-fails` show both failures.
