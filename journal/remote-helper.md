# The remote helper

## Problem
Developers spend the day in `git`. Git fails at the first 503, refused connection or cut pack, cannot resume,
and has no hook for a missing blob other than a remote helper. Its retries of 2.56 cover only a 429 on the
first GET, and are off by default. The options below were decided by reasoning, not by benchmarks.

## How Git reaches it

| Option | Verdict |
|---|---|
| A `weir::` URL, or `insteadOf` | libgit2, IDEs and git-lfs can no longer read the URL |
| One promisor remote for each node | Fails over for lazy fetches only, with no backoff |
| A local proxy daemon | One more process to start, secure and keep alive |
| **`remote.NAME.vcs = weir`** | Chosen. The URL stays HTTP |

With `vcs` set, a Git that cannot find the helper can do nothing, for instance in an IDE with another
`PATH`. Git runs `git remote-weir`, and looks up aliases for that. So an alias runs the helper beside the `weir`
that wrote it, or else `git remote-http`.

## Which helper protocol

| Option | Verdict |
|---|---|
| `fetch` | Git asks for `list` before every lazy fetch, and the helper has to implement shallow fetches |
| `stateless-connect`, relaying smart HTTP | No parallel download, resume or cache. A cut pack cannot be repeated once Git has read a part |
| **`stateless-connect`; store the objects natively and give Git an empty pack** | Chosen. What the native protocol cannot express goes to `git-upload-pack`, spooled so that it can be repeated |

A push uses the `push` command, so the helper builds the pack. Git's own would fetch the old version of a
changed file as a delta base.

## Concurrent commands
Each lazy fetch adds a pack, so the helper merges small ones. That was tested with one command at a time,
and was wrong with several, as an IDE runs them. The trial was 6 or 12 `git cat-file --batch-check` at once,
over 2,400 absent blobs, with prefetch off.

| Seen | Cause | Fix |
|---|---|---|
| A helper could not open `pack-029d0882….idx` | That is the empty pack. Git stores it again at each fetch, and a merge had just removed it | Empty packs are not merged, and a scan that meets a failure starts again |
| `weir evict` failed on a vanished pack | A helper merged it | Evict takes the merge lock |
| Git 2.56 printed `missing` for 13 of 2,400 blobs, and for 16 in a second run | Another helper merged the new pack away while Git looked for it | Packs younger than 2 s are not merged, up to 128. Then 0 of 2,400, with 113 packs left instead of 25 |

The last cause is inferred from the fix, not traced. Git reads the object after the helper has exited, so no
lock can cover that moment. A Git process that is suspended for 2 s right then can still miss.

## Pins
At first only `weir fetch` and `weir sync` renewed pins. A developer who only runs `git pull` would have lost
the base of a local branch after the retention period. The helper now renews them when Git closes a session
in which it listed refs. It takes the tips from the server, since Git keeps the tracking refs of deleted
branches. For a branch that Git did not fetch it uses the tracking ref; otherwise each `git ls-remote`
could pin `main`.

## A fetch by URL

Jenkins runs `git fetch URL REFSPEC`. Git then makes up a remote named after the URL, which has no `vcs` and no filter, so it downloads every new blob
and never starts the helper. Run with Git 2.39 and 2.56 unless marked otherwise:

| Option | Result |
|---|---|
| `remote.URL.promisor` and `remote.URL.partialclonefilter` | The filter applies. `git remote` lists the URL, which breaks scripts such as `git push $(git remote)` |
| Those and `remote.URL.vcs` | The helper runs on 2.56. On 2.39 the fetch brought nothing |
| `url.weir::URL.insteadOf` (not run) | It rewrites `origin` too, for libgit2 and IDEs, which have no such transport |
| The server filters unasked (not run) | Git would not mark the pack as a promisor's, so its connectivity check would fail |

The first is right on an agent and a surprise in 9,000 developers' workspaces, and without it the fetch is slow but correct. So it is a recipe, not a default.
