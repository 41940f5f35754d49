# The HTTP client

## Problem
The client had its own HTTP, proxy and SOCKS code (1,400 lines), which saved 9.5 ms of each start
([start-up-time.md](start-up-time.md)). Users paid for it elsewhere: `.netrc`, CA directories, client
certificates, Bearer helpers, `remote.NAME.proxy`, wildcard scopes and redirects worked in Git and were
ignored here. Each was a separate fault with one cause. An object store would have added request signing.

## Decision
libcurl again, behind the same `HttpClient`. Most of Git's keys are now one row of a table that maps them to a
libcurl option.

| Question | Options | Chosen |
|---|---|---|
| Connections across threads | One shared connection cache (libcurl documents it as unsafe between threads); one event-loop thread (a second style of concurrency, and a hand-off for every buffer); a pool of handles | The pool. Handles share TLS sessions and DNS answers, so only the first connection to a node does a full handshake |
| Which `http.<url>.*` keys apply | Our own matcher (it had missed wildcards and user names); `git config --get-urlmatch` | Git, and only if a scoped key exists. That command prints one value for each key, which loses all but the last `extraHeader`. So each entry is rewritten under a key of its own, in which it competes with the entries before it |
| Redirects | `CURLOPT_FOLLOWLOCATION`; the caller | The caller. libcurl would repeat the detour for each of a sync's hundred requests, and would not tell the credential helpers of the new host |
| `.netrc` | `CURLOPT_NETRC`; a parser | 40 lines of parser. libcurl looks up the host of each request, so failover to another node would have lost the token |
| The system's authorities | The bundle; the hashed directory | The directory. libcurl builds a TLS context for each connection, and the bundle is parsed whole |

## Errors
An untrusted certificate is not an outage, but only for a user. When one node cannot verify another, its own
callers must see `unavailable` and try elsewhere. So the code for it is an option of the client. It also ends a
request only if it comes from the node in the URL: behind a proxy with a public certificate, the nodes' own
addresses may have a private one.

## A proxy's challenge
A push through the test proxy ended with "Connection reset by peer" in 3 of 30 runs under load. The pool resets each handle, so with
`anyauth` libcurl sent every request without credentials first, body included. The proxy answered 407 and closed, and the client saw
whichever came first. Only `http://` URLs are affected: for HTTPS the challenge is to `CONNECT`. Real proxies did worse than the mock.
These runs used libcurl 7.88 on a loaded machine, with `weir.retryTimeout=3s`:

| Proxy | Pushes of 7 MiB that failed, before and after | `backup restore` before | After |
|---|---|---|---|
| tinyproxy 1.11, Basic | 0 and 0 of 5 | "necessary data rewind wasn't possible" | Works |
| Squid 5.7, Basic | 5 and 0 of 5. Before, uploads stalled for 20 s after a 407 | The same | Works |
| Squid 5.7, Digest | 4 and 0 of 5 | The same | Works |

| Option | Verdict |
|---|---|
| Let the mock read the body | It would have hidden both failures |
| Send Basic unasked | It exposes a password that Digest or NTLM would protect |
| `Expect: 100-continue` for every large body | Chosen for every method but Basic. Two more round trips for each upload, and 1 s behind a proxy that does not relay the interim response. Behind Squid 5.7 with Digest, 5 of 5 pushes of 7 MiB and a restore worked |
| **Reuse the method of the last challenge** | Chosen for Basic, where it also halves the number of requests. With Digest alone, libcurl first sends each POST without its body. A proxy that remembers the client forwarded that, and the node answered 400 |
| **`Expect` before the client's first response** | Chosen too, since the first request of a lazy fetch can be a long list of ids |

The mock now counts the refused requests whose body was in flight, so the test no longer depends on the race. NTLM and Negotiate were not tested.

## Mistakes
- `capability[]=authtype` was sent before `url=`, which resets a credential, so Bearer helpers still failed.
- The test proxy answered 407 without a challenge. That passed while the client sent Basic unasked; with Git's
  default of `anyauth` it cannot.

## Not fixed
An offline miss in stock Git takes 7 to 18 s in Git's own history, although the helper fails in under a second.
Git then parses every object of every promisor pack, to choose between two error messages. The helper could
avoid that only by reporting success without the object, which turns an outage into "missing", or by signalling
Git, which would kill commands that only probe for an object.

## Where WEIR_TOKEN goes
The variable names no host, so `weir clone` sent it to any Git server, also over plain HTTP.

| Option | Verdict |
|---|---|
| A second variable with the host | Every agent's setup would break |
| Always wait for the server's challenge | One more round trip in every command |
| Skip that wait if the remote has `vcs = weir` | Tried. A clone sets the key before its first request, and `git remote set-url` keeps it |
| Skip it if the workspace's node file is for this URL | Chosen: only a clone, `weir admin` and `weir watch --url` pay the round trip |

This stops accidents. A hostile server that the user names can still ask as a node does.
