# Files and archives over HTTP

## Problem

Nobody could read one file, or take a release's sources, without a workspace. The content is users' and shares its origin with the administration routes. A file may have 4 GB.

## Decisions

**One class opens a revision.** `RevisionReader::open()` takes the request, with the caller's identity, and each route gets paths and blobs from the result. Rights by path can be added there.

**A revision with slashes.** `raw/release/2.0/file` does not say where the name ends. The longest match lets anybody who may push the tag `main/src` replace the content of `raw/main/src/...`. The shortest match lets the tag
`release` hide `release/2.0`, which Git's own precedence does to a branch of the tag's name too. We take the shortest, and `refs/heads/...` is never ambiguous.

**An archive applies attributes.** The first plan was to stream the stored blobs. But `git archive` applies `eol`, `ident`, `working-tree-encoding` and `export-ignore`, and a studio on Windows has `eol=crlf` rules, so the files would have
differed silently. The client had the matcher and the conversions, with differential tests, so they moved to `src/git`, with the reader of named profiles. `export-subst` needs all of Git's `--pretty` formats, and is refused by name.

**Two walks.** A refusal after the first byte can only cut the connection. The first walk reads trees and attributes and finds every refusal; the second streams. Keeping the list from the first would cost about 130 bytes for each of 2 million files.

**`* text=auto eol=crlf` covers every asset.** Converting needs the file in memory. A NUL in the first 64 KiB proves that Git would leave it alone, so such a file is streamed; any other is limited to 64 MiB.

**libarchive** writes both formats. Its pax writer converts names by the process's locale, so the tar format is GNU's, which keeps the bytes. Its zip writer marks a name as UTF-8 only under a UTF-8 locale, which is set for the thread
during that call. Freeing an unfinished writer appends a valid end of archive, so the output is disconnected first.

**A cursor is a path, not an offset.** The page after an offset would walk every earlier change again. With the path, it skips whole directories.

**Its own admission class.** An archive keeps a core busy for as long as the client reads. In `bulk` it would take a sync's slot, and in `small` a ref read's.

A starting edge does not pass these requests to a voter, since the forwarder drops `Range` and the sandbox's headers. They wait for the edge's history.

## Measurements

One run each, on three cores of a machine with a load average above 90, so the CPU times say more than the wall times.

| Request | Wall time | The node's CPU |
|---|---|---|
| `raw` of 4.1 GiB, an eighth of it random, from a voter | 6.0 s | 1.3 s |
| The same from an edge with an empty cache; its peak memory rose from 40 to 56 MB | 6.5 s | 3.1 s |
| `.tar.gz` of that file, with no rise of the peak memory | 37 s | 36 s |
| `.tar.gz` and `.zip` of 140,000 small files | 1.2 s, 1.6 s | 0.8 s, 1.1 s |
| A page of 1,000 entries of a directory of 100,000: median and slowest of 100 | 19 ms, 54 ms | 11 ms |
| A page of 1,000 changes of a commit with 40,000: median and slowest of 41 | 17 ms, 32 ms | 10 ms |
| The diff of two files of 500,000 random lines `0` or `1`, which is the worst input that we found | 4.6 s | 3.9 s |

An archive runs at zlib's speed on one core, about 120 MB/s. The checksums of the large file matched in every form, also for a range above 4 GiB and in the zip file.

In Chromium, the script in an SVG file ran when the file was opened from the disk, and was blocked when it came from `raw`. A sound did not play under the sandbox, even with `media-src 'self'`: the player's own
request comes from an opaque origin. Sounds and videos are therefore downloads.
