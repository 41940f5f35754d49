# A check of sign-in, files over HTTP and the web interface

The tester had written none of them. One voter with TLS, one edge, `oidc-provider` and Chromium shared two cores of a machine with a load average of 110 to 170. The repositories were Godot's demo projects (1,573 commits),
`studio` with 200 commits, and a small one with odd names.

## Targets

| Target | Result |
|---|---|
| No route shows a repository to someone who may not read it | Met by the nodes. The browser's cache did: find 1 |
| The cookie authorises no request of another origin | Met, for an image, two reads and an administrator's POST from another port |
| Rules on issuer, audience and subject | Met, in 15 cases |
| `user disable` acts as soon as a revocation | Met: the edge refused the first request after the command |
| No secret in logs or state | Met: no token, signature, code or verifier is in any file of the nodes, with debug logs |
| Users' content never runs | Met. It could disguise itself: find 4 |
| `raw` has ranges and validators, and streams 4 GB | Met: 200 files and ranges equal Git's, and so does a sparse file of 4.4 GB, with ranges across 2^32 |
| `archive` equals `git archive` | Met for 4,281 members of four trees, in both formats. A zip holds the 4.4 GB file. **Missed** for `export-subst`, which is refused |
| Pages, diffs, history and blame | Met: 1 list of commits, 4 searches, 150 commits' changes, 406 diffs, and 120 blames and histories without renames equal Git's |
| Downloads keep the promises on overload | Met after find 2 |
| Each view looks finished, in light and dark | Met after finds 3 to 8. Most views were seen in only one of the themes |
| A page's data within 0.2 s at p99 | Met on an edge: 3 to 15 ms, 100 samples of each view. **Missed** by a node's first search: [below](#the-first-search) |
| Within 1 s beside a storm, which it does not slow | Not run: it needs many machines |
| 9,000 sign-ins in ten minutes do not slow pushes | **Missed** on two shared cores, which cause most of it: [below](#sign-ins-and-pushes) |
| Renewal, key rotation, outage, expiry, the code flow's state | Read, with no find. Only the existing tests run them |

## Finds

Each is fixed and has a test.

| | What happened | Cause | Fix |
|---|---|---|---|
| 1 | With its token revoked and its cookie deleted, a browser still showed each file that it had opened | `raw` by commit id was `immutable` for a year, and only **Sign out** cleared the cache | Always `no-cache`, for one 304 a file. `Vary: Cookie` would leave a revoked cookie working |
| 2 | Beside 128 slow downloads of two identities, each page of a third got 429 after 5 s | Both had the 128 slots of `browse` | The class `download`: 16 ms. `bulk` would let downloads take a storm's slots |
| 3 | A file, directory or branch whose name is not UTF-8 could not be opened | JSON had U+FFFD for its bytes | `encoded_name` and the like. Unpaired surrogates in the JSON itself would fail strict parsers, so only the page uses those |
| 4 | `photo<U+202E>gnp.exe` was listed as `photoexe.png` | A direction override | Such characters are escaped where a string becomes a text node |
| 5 | A copy was labelled "Renamed from" | The page ignored `change` | |
| 6 | The clone command of a permalink cloned the default branch | No `--revision` | |
| 7 | A commit in Latin-1 showed U+FFFD. UTF-16BE text was "binary", and UTF-16LE offered a blame that fails | The header `encoding` and one byte order mark were ignored | |
| 8 | Markdown showed `&copy;` literally, joined the words around `<br>`, and dropped a link's heading or line | | A table of 24 names, so the page still parses no HTML |

The first attempt at find 1 showed nothing: Chromium caches no response of a server whose certificate it is told to ignore, which is how the tests with TLS run. It took `--ignore-certificate-errors-spki-list`.

## The first search

It reads every tree of the commit. The profile is flat: inflating, the object index, and allocation. So the subtrees of the top five levels are now built on all cores, 64 at a time. After a restart, in alternation, on two cores:

| | Wall time, s | CPU time, s |
|---|---|---|
| One thread | 0.41, 0.46, 0.35 | 0.41, 0.45, 0.34 |
| All cores | 0.31, 0.26, 0.24 | 0.58, 0.48, 0.44 |

Four cores should meet 0.2 s; that was not measured. [At 2 million commits, eight do not](two-million-commits.md#the-web-interface). The earlier 1.0 to 1.3 s are of a history of 20,000 commits, so they do not compare. One thread also took 1.14 s here once, on the node that had received the push, under `perf` and beside a build.

When a task of oneTBB throws, a nested loop in a sibling task returns early and without an exception. That would leave null blocks after a client's disconnect, so each loop has an isolated context.

## Sign-ins and pushes

Three runs of `bench/run sign-in --accounts 600 --rate 15`: the median push took 216 to 234 ms alone, and 279 to 304 ms beside the sign-ins. Three voters, etcd, Git and the generator had two cores.
To separate that from any effect inside the cluster, one more run sent every other period's sign-ins to a second cluster on the same cores:

| Sign-ins | Pushes | p50, ms | p90, ms |
|---|---|---|---|
| None | 144 | 295 | 418 |
| At the other cluster | 93 | 376 | 601 |
| At the same cluster | 91 | 413 | 604 |

So 81 of the 118 ms are the shared cores. The other 37 ms may be noise, or a push that waits for a sign-in's log entry. Voters with machines of their own would tell.

## Leads

- A page at another port can make the browser ask for the node's password, as the refusal has the challenge `Basic`.
- An account that loses its last group is refused at its renewal, so its old token keeps the groups until it expires. That is within `token_lifetime`.
- An account whose claim is `admin` takes that identity if it is the first. The manual warns of claims that users can set.
- The clone command is quoted for a POSIX shell. In `cmd.exe`, a branch named `a&b` would end the command.
- A refused download replaces the page with the node's plain text.
- Only Chromium and one provider were tried, and no second voter.
