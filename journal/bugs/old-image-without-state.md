# A voter with a log from before a recovery, and no stored state, never rejoined

Found as an intermittent timeout of `test_a_voter_rejoins_from_an_image_that_predates_a_recovery`, once in about 30 runs under load.

## Cause

By the logs, the image was taken before the first save of the state; the image itself was not inspected. A deleted `state/` gives the same timeout every time. A voter recognizes a log of an earlier history by its stored membership, and had none. Its Raft position was
later than any of the new history, so it started etcd on that log, and etcd ignored the others for their cluster id.

## Fix

A voter with no continuity marker and no stored membership asks for a new etcd member if the cluster has been recovered and the others have a quorum. That is the ordinary rejoin of a voter that is behind.

Treating such a log as one of an earlier history was rejected: the recovered voter itself would stop for good after the loss of its `state/`. For a cluster without a quorum, see [the later fix](old-image-without-state-after-reboot.md).

Test: `test_a_voter_rejoins_from_an_image_that_predates_a_recovery[False]`.
