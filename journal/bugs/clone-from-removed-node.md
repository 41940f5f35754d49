# A clone fails if the node in its URL is dead and unknown, or removed

Known from the journal. **Open.** Both proposed fixes were examined, and neither was built.

| Proposal | Why it is unsound |
|---|---|
| Use any remembered list that names the dead node | Any server can list any URL. It would get the credentials for that URL, and serve its repository, whenever the true node is down |
| Key the lists by the cluster's identity, and accept one that no longer names the node | The identity shows that the others are the same cluster, but not what the URL means now. A removed address that serves another cluster, and is down, would give a clone of the wrong repository |

A client cannot tell either case from a harmless one while the node is silent. A name that covers several nodes, or a configured list of nodes, avoids the failure.
