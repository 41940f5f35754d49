# Where WEIR_TOKEN goes

The variable names no host, so the client decides who gets it. Reading the transport found two leaks, and a user's script found a gap.

| Fault | Cause | Options | Choice |
|---|---|---|---|
| A redirect to another port of the same host got the token | The check compared host names | Compare origins; also allow `http` to `https` on the default ports | Origins alone, as libcurl does. The exception would be a second rule, and the remedy is one edit of the URL |
| Any server could collect another cluster's token | The user's file of clusters matched *any* node of a line. A server that listed a node of cluster A replaced A's line, and got A's requests once that node was slow or down | Drop the file; key each line by the origin that gave the list | The key. A first clone through a node that this user has never reached loses its fallback; `weir.cluster` covers that. A unit test had asserted the leak as a feature, and was replaced |
| A submodule on the same cluster got no token | Git clones submodules with its own transport | `http.extraHeader`; the remote helper through `url.*.insteadOf`; a credential helper for the cluster's origins | The helper. A header would be in the process's arguments and follow redirects, and the remote helper needs a repository before the clone has one. The list of helpers is reset first, or Git would tell the user's `store` helper to save the token |

A refused `WEIR_TOKEN` still ends a command: falling back on a helper would silently change a CI job's identity. A mount and the renewal of pins
outlive their tokens, so they do ask the helpers. The first idea, to fall back only on a token that had once been accepted, misses a mount whose
first request comes after the revocation.

## A process that outlives its command

After `git remote set-url`, a mount and a follower sent their token to the new origin. Renewals of pins and detached maintenance read the URL late too.

| Option | Judgement |
|---|---|
| The process binds the token to the first URL that it reads | A mount that is restarted after a crash reads the new URL first |
| The mount binds an offered token to its own URL | Free, but a command whose `url.*.insteadOf` differs gave its token for another origin |
| **The command passes the origins with the token** | Chosen. A variable reaches restarts and Git's lazy fetches too. In a virtual workspace, each command that has `WEIR_TOKEN` runs one more `git config`, which was not timed |

The origins include the listed nodes, so a mount keeps working when its URL changes to another node of the cluster.

## Three faults of the HTTP client

| Fault | Options | Choice |
|---|---|---|
| A name's second address was never tried. libcurl gives the first address half of the connect timeout, which was infinite because it includes the TLS handshake | `TCP_SYNCNT` (3 to 7 s by the kernel's version); `TCP_USER_TIMEOUT`, cleared later through a descriptor that libcurl may have closed; remembering silent addresses; `shutdown` on a duplicate of the descriptor | The duplicate. libcurl sees the attempt fail, and goes on by itself |
| Cookies were shared between threads, which libcurl forbids, and never saved | A jar for each connection; copying lists under the pool's mutex | Copying, since a front end's session cookie must reach new connections |
| `weir status` was silent for 100 s | A shorter stall timeout; a deadline for the request | A deadline of 4 s. A node without a quorum sends keepalives, so it never stalls |
