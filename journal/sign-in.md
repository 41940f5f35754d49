# Single sign-on: a voter exchanges the provider's token for a stored one

## Problem

With 9,000 developers and tokens of 90 days, an administrator delivers 100 secrets a day. A leaver's tokens keep working until somebody remembers
them, and a build agent holds a secret that never changes. The cluster's promises had to stay: a revocation takes 4 s, a read depends on no outside
service, and an edge, which reads the whole replicated state, learns no secret.

## What a request carries

Only the last was built.

| Option | Against |
|---|---|
| The provider's own token, verified by each node | 40 edges at 20 sites must reach the provider. A token with 200 groups is 6 KB on each request. Nothing revokes it |
| A token that a voter signs, with nothing stored | A signing key on every voter, to distribute and rotate outside the log. Revocation needs stored state anyway |
| The node as a confidential client, which keeps refresh tokens | Secrets on the voters that every voter needs, so in the state |
| **A public client; a voter exchanges the ID token for a random token, and logs its hash** | One log entry for each sign-in and renewal |

The stored token is an ordinary one, so the authorizer, the 4 s bound and the forwarding through edges did not change. Disabling a user revokes its
tokens and refuses new ones, in place of a flag that each request would check: then the check of a queued push needed no change either.

## The library

| Debian 12 | Verdict |
|---|---|
| libjwt 1.10, cpp-jwt 1.4 | They take PEM keys only, so a provider's key set would be converted by hand |
| Rhonabwy 1.1 | Complete, but it brings GnuTLS and a second libcurl into the server |
| **libcjose 0.6** | Takes JSON Web Keys, uses OpenSSL, and gets Debian's security updates. It checks signatures only, so `claim_check.cpp` compares the claims |

The accepted algorithms are listed in our code, and never taken from the token. A failed verification leaves an entry in OpenSSL's per-thread error queue, which the
same thread's next TLS call would read, so the queue is cleared.

## Traps that changed the design

- **Two hours in place of one.** An ID token lasts an hour. Exchanged in its last minute for a token of an hour, it gives a disabled account two. The new token
  therefore expires an hour after the ID token's `iat`.
- **Groups that outlive the account.** If the claim's groups belonged to the identity, a created token of 90 days would keep them after the provider had disabled the account. They give grants to
  sign-in tokens only. Rules see an identity and no token, so they use the groups for as long as any sign-in token is stored.
- **Equal names.** Mapping a claim's value to the group of that name lets whoever can create `admins` at the provider administer the cluster. The member `oidc:NAME` is explicit,
  needed no new command, and takes GUIDs and distinguished names. The first version refused the latter, as their commas looked like a list.
- **State size.** Only the claim's groups that some group names are stored: one name in place of 200 in the benchmark. The price is that a new mapping counts from the next renewal.
- **Strangers.** A provider with public registration would let anybody take a name and read `/metrics`. An account in no group is refused.
- **A foreign server can name our client.** A review found that it then receives ID tokens that the real cluster accepts. See [below](#binding-a-token-to-its-server).
- **The purge trusts a clock.** The cluster's time can be wrong for a while, and an erased token does not come back. The purge uses the earlier of the time now and the time that it sampled a delay ago.
- **Rotating refresh tokens.** A provider ends the session when it sees a refresh token twice, and a workspace runs several processes. They renew under a file lock, and store the new refresh token before the
  exchange, which may fail.
- **Stock Git** keeps one token for a whole command, and a streamed request cannot be repeated after a 401. So the client renews at half of the lifetime and not on refusal alone. This also gives 30 minutes of tolerance for an outage.
- **`git config --global` replaces the file by a rename,** so with `GIT_CONFIG_GLOBAL=/dev/null`, as in many CI jobs, root would replace the device. `weir login` skips that step for anything but a regular file.

A renewal in a background thread was rejected: a short command would exit between the provider's rotation and the write, and lose the session. One request in two minutes therefore waits for a provider that hangs, for up to 10 s.

## Cost

`bench/run sign-in` alternates 2 s with and 2 s without first sign-ins at one voter, while stock Git pushes to the same voter. Each ID token has 200 groups, and each sign-in a new TLS connection. Three voters, their etcd members,
Git and the load generator shared three cores of a machine with a load average of 100 to 220, so a push took 260 ms with no sign-in at all. One run of each:

| Sign-ins | Push alone: p50, p99 | Push beside them | One sign-in | Pushes |
|---|---|---|---|---|
| 9,000 at 15 a second, which is ten minutes | 263 ms, 667 ms | 303 ms, 947 ms | 50 ms, 525 ms | 3,524 |
| 900 at 15 a second | 257 ms, 386 ms | 307 ms, 619 ms | 46 ms, 115 ms | 368 |
| 9,000 at 150 a second | 267 ms, 1,820 ms | 1,402 ms, 2,240 ms | 566 ms, 1,298 ms | 189 |

So the aim that they do not slow pushes is not shown: here the median rose by 15%. The likely cause is those three cores. At 50 a second, one sign-in cost 11 ms of CPU on its voter, a third of it in libcrypto, 3 ms on each other
voter, 4 to 6 ms in each etcd member, and 6 ms in the generator. That is 37 ms, or 0.55 cores at 15 a second, and more than the three cores at 150. A serving voter with a machine of its own would spend a quarter of a core.
A sign-in takes no admission slot, and shares its log entry with any push that arrives meanwhile.

**With cores of their own, pushes are 1 to 2% slower.** `bench/run sign-in --server-cores 6 --accounts 600 --rate 15` gives the voters and etcd six cores, and Git and the generator four, with nothing else on them.
That is the target's rate for 40 s, and not for ten minutes. Each run has about 230 pushes of each kind.

| Milliseconds, in three runs | p50 | p99 |
|---|---|---|
| A push alone | 160, 157, 161 | 191, 191, 196 |
| A push beside the sign-ins | 164, 160, 162 | 199, 193, 202 |
| A sign-in | 16 | 24, 23, 22 |

The route needs no token, so its requests are bounded: 512 on a node, with bodies of 128 KiB. One more evicts the request whose body has stalled longest, from 2 s on.

## Binding a token to its server

| Option | Against |
|---|---|
| Refuse a client id that a stored login uses for another cluster. Built first | A first sign-in is unprotected, and an edge needed an option, `--trust` |
| The server's URL as the audience (RFC 8707), or its hash as the `nonce` | Neither is defined for the ID token of a device flow, and a refreshed ID token may lack the nonce |
| The client id must be the server's URL | Many providers generate their client ids |
| Prove knowledge of the signature without sending it | Cryptography by hand |
| **Ask the provider whether the server's URL is a redirect URI of the client** | One more request. The administrator registers each URL, which the browser needs anyway |

An authorization request with `prompt=none` must be answered by a redirect, and never to an unregistered URI. A foreign issuer could answer that request itself and list the genuine device flow, so the three endpoints must
have the issuer's origin. What remains is the phishing that every device flow has: a foreign provider can relay a genuine code. The prompt therefore names the issuer.

## The browser

The page runs the code flow as the same public client: see [web-interface.md](web-interface.md#the-session).

## Not done

The refresh token is in a private file, not in the desktop's keyring. The tests use `oidc-provider`; no commercial provider was tried. One that demands a client secret for the device flow does not work.
