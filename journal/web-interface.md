# The web interface

## Problem

Nobody could look at a file, its history, a lock or the cluster without a workspace and a terminal. The page had to be part of `weir-server`, load nothing from elsewhere, show users' content on the origin of the
admin API without running it, and have its data within 0.2 s at 2 million files.

## The build

| Option | Verdict |
|---|---|
| React or Preact, with Vite and `npm ci` | Current libraries, but every build of the server would need Node.js and a registry |
| Plain JavaScript modules, unbundled | No tool, but 25 requests for each load, and types only in comments |
| **TypeScript, bundled by Debian's esbuild, with Debian's highlight.js, marked and Chart.js** | One more compiler of a single file. Debian's Preact is release 8, so there is no framework: 40 lines turn JSX into DOM nodes |

Only `scripts/lint` needs npm, for TypeScript and Biome. The price is old releases: highlight.js 9.18 is past its upstream's support. So it and marked run in a worker that is terminated after 20 s or when the user leaves,
and the page receives tokens from them, never HTML. No code of the page parses HTML at all, so escaping cannot be forgotten. The content security policy is the second defence.

CMake writes the files into a C++ source. `#embed` was not tried, as it is a compiler extension in C++20.

Views are named in the URL's fragment. A path would collide with `/NAME/...`, which Git may request without `.git`, and would need the prefix of a reverse proxy.

## The session

- **The voter redeems the code.** If the page did, the provider would have to allow cross-origin requests from every node, and each edge would need the provider's origin for its content security policy.
- **No refresh token.** When the token ends, the page passes through the provider again, whose own session makes that silent. One flag, cleared before the redirect, prevents a loop.
- **`SameSite=Strict` is not enough.** Another host of the company's domain, or another port, is the same site. So the cookie counts only with `Sec-Fetch-Site: same-origin`, or `none`. A CSRF token would not cover
  `<img>` and downloads, and `Origin` is absent on a GET. The same header protects Basic credentials that a browser has cached, and a cluster without authentication.
- **The cookie becomes an `Authorization` header** before routing, so the authorizer and the forwarding through edges did not change.
- **The page's files have a limit of their own.** They first shared the 512 anonymous requests of the sign-ins. A stalled download is not evicted, so it would have undone the eviction of stalled sign-ins.

## Finding a file

A search that matches nothing, in 2 million files and 143,000 directories. CPU time of the node, the mean of ten, for four queries, on a machine with a load average above 100:

| Design | Search | First search after a start |
|---|---|---|
| One cache entry of lower-case names for each tree | 97 to 169 ms | 2.2 s of wall time |
| The same with `memmem` | 140 to 149 ms | 1.36 s |
| **One entry for each subtree of up to 64 KiB** | 18 to 37 ms | 1.28 s |

The first guess was that `std::string::find` is slow for a common first letter. It is, but `memmem` gained nothing on strings of 300 bytes: `perf` showed a third of the time in the cache's lookups, and the rest in
short scans of scattered memory. One list for each commit was not built, since a trunk with a push a second would never hit it. Keyed by tree, a new commit rebuilds only the blocks that it changes.

The blocks make the first search read the whole tree, even if its page fills early. Building them at a node's start would take memory from nodes that nobody browses. They are [built in parallel](check-web.md#the-first-search).

## Times

`bench/run browse` on `studio` with 20,000 commits and 200,000 refs. One voter, two edges and the client shared four cores, with data on tmpfs. Milliseconds:

| View | Voter, run 1: p50, p99 | Run 2 | Cold edge | Beside 64 clones: p50, worst of 60 |
|---|---|---|---|---|
| Directory | 1.5, 2.6 | 1.2, 3.2 | 1.9, 4.2 | 46, 311 |
| File | 1.3, 3.0 | 1.2, 2.2 | 2.8, 12.7 | 41, 136 |
| Find | 13, 17; first 984 | 15, 21 | 10, 13; first 1,219 | 105, 297 |
| Refs | 13, 22 | 13, 23 | 17, 20 | 168, 349 |
| Commits | 2.8, 4.3 | 2.7, 3.8 | 3.4, 4.5 | 39, 116 |
| Commit | 4.3, 8.5 | 4.0, 8.8 | 7.8, 13.9 | 112, 389 |
| History | 2.2, 6.4 | 2.7, 7.1 | 6.0, 14.1 | 52, 121 |
| Blame | 1.5, 4.2 | 1.7, 4.0 | 8.8, 16.7 | 82, 224 |

The clones were full packs of 419 MB, requested by curl on the same cores. The choice of a random path has just read its trees, and a random file has few versions, so these are easy cases for history and blame.

Five requests each, with a TLS handshake: 500 entries of a directory of 100,000 take 12 to 18 ms, and 50 changes of a commit of 100,000 files 18 to 36 ms. A page of 100,000 locks takes 12 to 14 ms, and a filter that matches
none of them 106 to 193 ms.

## The plots

Each node adds counters to the status, and the page takes differences every 2 s. A series kept by the nodes would show the time before the page was opened, which Prometheus already does. A node's 20 top identities are summed over the nodes,
so one that is 21st everywhere is missed.

## Not done

Only Chromium was tried. Neither the pages beside a real storm nor their effect on one was measured. Game formats such as TGA, DDS and PSD have no preview.
