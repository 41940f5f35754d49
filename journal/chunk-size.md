# Chunk size

## Problem

After 1% of a file changes in a few places, push, sync and storage should each cost under 3% of it. Small
chunks meet that for smaller files. Large chunks keep the index small: every node holds about 75 bytes of
memory for each chunk, and the studio has 40 TB.

## Measurement

Random files, with five edits that rewrite or insert 1% in total. The minimum chunk size is half the mean,
and the maximum is four times the mean. The cells give the share of the file in new chunks: the mean of six
trials (two for 1 GiB), and the worst.

| Mean chunk | 64 MiB file | 256 MiB file | 1 GiB file | Index for 40 TB (extrapolated) |
|---|---|---|---|---|
| 64 KiB | 1.74% (1.95) | 1.17% (1.27) | 1.05% (1.05) | 46 GB |
| 128 KiB | 2.17% (2.58) | 1.36% (1.40) | 1.08% (1.11) | 23 GB |
| **256 KiB** | 3.96% (5.49) | 1.64% (1.74) | 1.20% (1.21) | 11 GB |
| 512 KiB | 6.27% (7.23) | 2.27% (2.70) | 1.42% (1.42) | 5.7 GB |
| 1 MiB | 12.56% (15.29) | 3.93% (4.86) | 1.77% (2.00) | 2.9 GB |

Each edit costs about 1.5 mean chunks beyond its own bytes. Cutting ran at 3.4 to 6 GB/s on one core for
every size, because the first half of each chunk is skipped.

## Decision

256 KiB. It meets the target for files above about 100 MiB, and **misses it below that**: a 64 MiB file costs
4%, which is 2.5 MB. Halving the size would save 1.2 MB on such a push and cost 11 GB more memory on every
node. Real art that is compressed as a whole shares nothing at any chunk size, so memory is the certain cost
and sharing the uncertain gain. No real art files were measured.

Not built: a chunk size that grows with the file. It would meet both goals, but two versions on either side
of a size step would share nothing.

## Chunk ids

XXH3-128 would be ten times faster than SHA-256, but chunks are shared by id with no comparison, so anyone
with push access could corrupt another's future file. The repository's own SHA-1 has the same weakness.
SHA-256 runs on other cores than the object hash, so it costs CPU and no wall time.

The first version hashed the bare content. In a SHA-256 repository, a chunk that spelt out an object with its
header then had that object's id, and hid it from the query that decides what `weir push` sends. A review
found it; ids now hash a prefix that no object header has.

## Encoding

A chunk must be a piece of a deflate stream that is not final. libdeflate, which compresses best, always
writes a final block, so ISA-L encodes and libdeflate decodes.
