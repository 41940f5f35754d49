# Backup is one response; restore goes through the log

Superseded in part: a restore now commits with receipts ([durability-at-commit.md](durability-at-commit.md)).

## Problem

A backup must be one consistent state while pushes, compaction and garbage collection run, must not copy 40 TB
each night, and must restore into a cluster with other members and certificates.

## Backup (the first two were only reasoned about)

| Option | Judgement |
|---|---|
| Copy a voter's data directory, with an etcd snapshot | Needs file system snapshots to be consistent, and brings back the old membership and a rolled-back log, which the rejoin rules exist to refuse |
| Fetch a manifest, then each segment by itself | Parallel, but segments vanish between requests. It needs a lease with an expiry, and still races at the end of it |
| **One request.** The caller lists its files; the node takes a read barrier, holds the segments, and streams those that are missing | The pin is the request itself, so a dead client releases it. Any node can serve it |

Segments are immutable and named cluster-wide, so "incremental" is a set difference, and an interrupted run
resumes at a file boundary with no extra state. One stream is enough for now: 1 GiB took 1.2 s over loopback,
with a sync of each file (one run). The cost is that compaction's output is copied again, and that a backup of
many hours delays the removal of files.

## Restore

An offline restore would have to forge a log position and a membership on every voter. Instead the segments
are uploaded through the majority path of a push, and one command installs the repository's records. That works
into a live cluster, for one repository, and under another name. 1 GiB to three voters took 1.0 s (one run).

The image is every key under the repository's prefix, so tables that were added later, such as locks, needed no
change here. Three things cannot be copied as they are:

| Value | Problem | Treatment |
|---|---|---|
| Retention clock | The old cluster's clock may be years ahead. Expiry stops at the first record that has not expired, so nothing would expire for years | Restored records start their period again |
| Allocated ids | New audit entries would sort before restored ones | The counter skips past the image's |
| Segment epochs | See [segment-removal.md](segment-removal.md) | Restore only in the first epoch |

The limit is one command of 128 MiB for a repository's records. Splitting it would expose a half-restored
repository, or need a hidden state for one.

## Damage and long runs

A new snapshot reused a damaged file and reported success, and one lost chunk failed every later backup of every repository.

- **Each run reads the whole directory.** Checksums kept beside the files would have spared the client the segment format, but existing backups have none, and the
  read is the cost either way. A window would leave the newest snapshot unrestorable for that long. The client links three files of the storage library for it.
- **A lost entry is sent as zeros**, under the segment's own name. The next run finds the file damaged and asks again, so there is no further state. Turning
  lost entries into tombstones would have made the file restorable anywhere, but it breaks closure and answers `expired` for a loss. Before a damaged file is replaced,
  its entries fill the holes of the new one, since the two sides may have lost different bytes.
- **A run that outlasts a segment moves to a later position.** Voters keep a replaced file, and the store a replaced object, for a day at most. A lease in the
  log would have let a forgotten client fill the disks. Moving on costs only the segments that are new, and made the check of the first position unnecessary.
