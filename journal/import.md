# A parallel import, and a backup that reads less

## The import

The script made one `git push` at a time, to one voter: 0.13 GB/s. Git's `send-pack` also made it quadratic in refs.

| Option | Verdict |
|---|---|
| Push several steps at once | A push must bring its closure, so a step needs the one before |
| The client's upload of chunks | It needs a workspace, and covers only files above 4 MiB |
| Packs of blobs with no ref | Nothing would keep them through a collection, and a step can take hours |
| **Packs of blobs under a temporary tree, and then the step without them** | Chosen. Blobs depend on nothing, and the server needs no change |

Git lists and packs; `weir` writes the commands and sends them, with a nonce, so a request that is cut moves to another node. A repeated import asks which blobs are missing, since its steps may be cut elsewhere.
Batches are sorted by path, and each job takes another part of that order, because concurrent pushes cannot share chunks.

240 random files of 0.3 to 12 MB, 995 MB in all, into three voters without TLS on a tmpfs. The client and the voters shared **four** cores, on a machine with a load average of 100. The runs alternated.

| | Seconds | Client's CPU-seconds | Each voter's CPU-seconds |
|---|---|---|---|
| The script | 9.7, 9.9, 9.3 | 5.6 to 6.0 | 8.6 to 8.9 on one, and 1.2 to 1.4 on the others |
| `weir admin import` | 4.8, 4.8, 5.0 | 4.0 to 4.6 | 2.7 to 4.7 |

That is 0.21 GB/s, with 15.5 CPU-seconds in 4.8 s: the cores bind. By these costs, the target of 0.5 GB/s needs 5.5 cores on the voters and 2.3 on the client.
100,000 tags on as many commits took 12.9 s, and 2.2 s when repeated. The script took 400 s for 25,000.

**Left.** The history of a step is still one push, and the next step is listed only after it. Edges get their share of the pushes, and forward them.

### On ten cores

`generate --preset standin --commits 400 --files 400 --refs 10 --size 3GiB`, the source of the script's 0.13 GB/s: a pack of 2.8 GB, with 3.2 GB of blobs. The rates count the pack. Three new voters and the client shared ten cores that ran nothing else, on tmpfs.
The refs equalled the source's after each run, and a mirror clone after the last one succeeded.

| | Seconds | GB/s | Client's CPU-seconds | The three voters' | Idle core-seconds |
|---|---|---|---|---|---|
| With TLS | 6.86, 6.86, 6.68 | **0.41, 0.41, 0.42** | 15 | 38 | 11 to 14 |
| The same with `--jobs 16` | 6.75 | 0.41 | 17 | 40 | 9 |
| Without TLS | 5.51, 5.63 | **0.51, 0.50** | 13 to 14 | 29 to 30 | 11 |

With TLS the target is missed. An import costs 19 CPU-seconds for each GB, so even ten cores that never idled would reach only 0.53 GB/s. Of all samples, the voters' kernel time has 27%, libgit2 with the detection of SHA-1 collisions 14%, and their libcrypto 13%.
The client has about 17%, and 18% are idle. The script's figure was measured with the client on four further cores.

## The backup

Each run read the whole backup. It now trusts a file whose size, mtime and ctime are those of its last check, and reads the thirtieth of the bytes that has waited longest.

| What `--keep` reads before it removes a snapshot | Verdict |
|---|---|
| Every file that stays | With a daily `--keep`, that is everything every day |
| The files that the removed snapshot lacks | Cheap, but the others may never have been read |
| **Each file whose last check is no later than the removed snapshot** | Chosen. From `--keep 30` on the rotation has done it, and `--keep 1` reads everything |

The check precedes the copy, so the same run repairs what it finds. On a backup of 996 MB, the second and third runs read 34 and 40 MB.

Groups, sites, users and tokens are one more file. A grant names a repository by id, which a restore changes, so the file has the names. A token whose repositories are all absent is skipped: with no grants it would get those of its groups.
The `[sign_in]` table is a node's configuration, which no command can restore, so the backup has only what is replicated of it: the links to accounts, and the provider's groups as members.
