# A dead learner kept other voters out

Found by a model that had not written the code, testing faults.

One of five voters died while it was rejoining. Its learner stayed in etcd, which allows only one, so no voter that rebooted later could rejoin.

The voter that is asked for a replacement now removes another learner if its voter has not reported a running member for 1.5 s. A learner has no vote and holds nothing that counts, and its voter asks for a replacement
again when it returns. The delay covers the moment between a learner's addition and its start; without it, two voters that reboot together could keep removing each other. The list of members is read again before the removal, since the learner may have been promoted.

Not covered: a learner whose node answers while its etcd cannot reach the others keeps the slot for most of the time.

Test: `test_a_dead_learner_does_not_keep_a_rebooted_voter_out`. The script that found it had to win a race against the promotion.

**A later lead, only read:** the learner can still be promoted between that second read and the removal, since etcd has no conditional removal. That loses nothing and costs no quorum. The removal is an ordinary change of Raft's configuration,
and restores the voting members from before the promotion, which had just passed a barrier without the learner. The removed voter then asks for a replacement. Nothing was changed.
