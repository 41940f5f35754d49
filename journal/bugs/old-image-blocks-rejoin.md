# A voter with an image from before a recovery kept a rebooted cluster down

Known from the journal.

All voters rebooted, and one came back with an image from before a recovery. Its Raft position, of the abandoned history, was later than the others', so they waited for it. It refused to start, since
they had no quorum to replace it, and told the operator to delete its `etcd/`.

## Fix

The voter renames the directory to `etcd.before-recovery` itself, and then reports an empty log. It gets there only if the later history lists it at its own addresses, so an operator has already added it to that
history. Any other old voter still stops, and changes nothing. An empty log neither votes nor assists, so the others start only if they would after the loss of that disk.

An edge that followed a recovery which the operator then abandoned still refuses reads until its `state/` is deleted. Going back by itself would serve older refs, and it cannot tell that from old voters that run by mistake.

Test: `test_a_voter_rejoins_from_an_image_that_predates_a_recovery[reboot of all]`.
