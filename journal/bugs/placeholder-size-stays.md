# A mount kept the size 1 after a lost blob was pushed again

It was known from the journal. A file whose blob the cluster lacks gets the size 1, at which reading it fails. The node and the kernel kept that size until the next mount, and a renamed file for ever.

Only 256 blobs have the size 1, so the id tells a placeholder from a true size, with no new state and also in old journals. The kernel may not cache the attributes of such a file, and each `stat` asks the cluster until it has the blob. The generated index gives the file the size 0, with which Git compares content.

Failing `stat` meanwhile was rejected: the user could no longer overwrite the file. Cost: a request for each `stat` of a lost file.

Test: the case `mount-keeps-size-one-after-blob-is-pushed-again`.
