# Fuzzers and sanitizers

## The targets

One binary holds all 84 targets, as rows of a table, so a new wire message costs one line. A binary for each target
would link the whole server that many times. The ordinary build compiles the table and checks that each parser accepts
its seeds; that check caught two wrong seeds at once, which would have left their fuzzers at the first field.

Three obstacles would have stopped mutation before it reached any logic:

| Obstacle | Way around it |
|---|---|
| XXH3 checksums in messages, segments and log entries | The fuzzer defines xxHash's symbol itself and returns 0. The product has no switch for it |
| zlib streams and the trailer of a pack | The input is a list of entry headers with inflated data, and the target compresses it |
| "It did not crash" is a weak check in code that throws on bad input | Properties: only `weir::Error` may escape; decoding and encoding agree; both inflaters agree; every object of an accepted push reads back with its id |

## What they found

Each of the first 64 targets ran for 30 s, 9.5 million inputs in all, and 13 targets ran again for 60 to 120 s. The
machine was heavily loaded, so this is a first pass. The slowest target, a whole push, ran about 70,000 inputs.

| Target | Finding | Reach |
|---|---|---|
| `url` | `http:` followed by a byte above 127 fails an assertion in Boost.URL 1.81, which ends the process | Seen in `weir clone`. The server parses the URLs of members with the same function |
| `git-config` | Setting a key in a file whose last line ends in a backslash made the new section part of that value | The key was lost without an error |
| `segment` | An entry table with a valid checksum could state any size for a chunk, and a read allocated 3 TiB | A crafted backup, or a node's key |

Each has a unit test. The URL finding appeared only after Boost.URL had replaced libcurl's parser: the same target
had passed before. The parsers of packs, deltas, trees and messages had no finding, probably because all of
them read through one bounds-checked `Decoder` or `string_view`. The costly bugs were not in parsing at all, but in
what valid input makes a node do afterwards ([limits.md](limits.md)); a fuzzer of single parsers cannot see those.

## Sanitizers

A test that kills processes and expects failures cannot rely on exit statuses, so every process writes its reports
to one directory, and the script fails if that holds any.

| Run | Result |
|---|---|
| ASan, UBSan and the leak checker | One stack overflow, in the plan of a checkout at the depth limit. It looked like an artefact of ASan's larger frames, but the release build crashed too once the recursion ran on a worker thread. Nothing else |
| TSan | No race in this project's code |

TSan needs care with libraries that it has not compiled. With Debian's oneTBB it reports a race at the start of each
task: 15 reports from one `weir` command on one file. Suppressing `tbb::` would also hide every real race inside a task, so
the script builds the same oneTBB version with TSan instead, which leaves no report. Two
suppressions are function-local statics of RocksDB and spdlog, whose guards TSan cannot see. The third is inside
OpenSSL, for concurrent handshakes on one context: a write under its lock and a later read without it. That matches
its cache of certificate extensions, which is behind an atomic flag, but no instrumented OpenSSL confirmed it. TSan also turns
`vfork` into `fork`, and libfaketime hangs inside its runtime, so two tests are left out. So is the
checkout at the depth limit, whose instrumented frames exceed a worker's stack.

One later run failed in 180 processes with a `bad-free` at the start of `weir`. The cause was the linker option
`--exclude-libs,ALL`, added for a faster start, which hid the sanitizer's `malloc` from the shared libraries.
Sanitizer builds now link without it.

## The code of release 0.6.0

Eight targets are new: the path index, the copied history index, a backup's records, networks, the sparse index's directories, the file monitor's extension, signed pieces and a host's request.
The last has only the request's encodings and credential. These and 16 others ran for 60 or 120 s each, with 80,000 to 1.2 million inputs.

| Run | Result |
|---|---|
| Fuzzers | **A leak.** oneTBB does not destroy the items that a pipeline has queued when a stage throws. A damaged history index showed it, but a failed merge of segments leaked in the same way, up to four batches for each core. `run_pipeline` now owns the items |
| TSan, about 290 runs of tests of bundles, hosts, admission, edges, following, history, import and sign-in | No race in this project's code. One report is inside OpenSSL, which copies a shared TLS session while another thread later frees it. By reading, an atomic reference count orders the two, so it is suppressed |
| ASan and UBSan, 161 tests of most of those parts | No report |

## After the last fixes

The parsers of outside input that release 0.6.0 adds, beyond those above:

| Input | Target |
|---|---|
| A bundle's request, plan, keys and trees; a provider's token, keys and metadata; ranges; cookies; the log's new commands | They had one |
| A host's request, from its HTTP bytes | `host-request`, rewritten |
| Claims at the tracker | `claims`. It needs real hashes, so a target can turn off the constant checksum |
| A page's limit and cursor; a commit's encoding and persons; two versions of a file; `working-tree-encoding`; included profiles | `page-request`, `commit-text`, `file-versions`, `conversion`, `named-profiles` |
| A node's file of a piece; a client's node file; queue positions in a delayed response | `piece-file`, `node-file`, `delayed-header` |
| What a route reads only with a repository: cursors' contents, lists of blobs, lock queries, a site's JSON | None. Mutated copies of real clients' requests were sent to a node with ASan |
| Plain protobuf or JSON files of the client, its revert marker, and the output of Git and `/proc` | None |

| Run | Result |
|---|---|
| Those ten targets for 60 s each, with 5,100 to 104,000 inputs, and eight older ones for 30 s | No finding |
| 40,203 mutated requests to 33 paths. The script is not kept | No report, and no status of 500 or above |
| TSan, 346 runs of tests of hosts, bundles, large files, admission, following, submits, slow voters and offices | No report. Two tests failed by their slowness: a timeout, and 5% of a transfer that came from a node |
| ASan, UBSan and the leak checker, 192 runs | No report. The leak checker cannot run under strace, so two tests are now skipped |

The first 180 runs under TSan and 92 under ASan were on earlier commits of the last day. The others were at 7f37d4dd, and the last 57 and 7, of submits and reverts, at bf7b1018. The unit tests did not run with sanitizers.
