# A voter with an empty disk, or an image from when it was the only voter, started alone

Known from the journal, and reproduced by a model that had not written the code.

A cluster grew from one voter to three. The first came back with its old image, or with an empty disk and its first configuration, before the others had reached it. It served old refs or
denied the repository, and acknowledged pushes that the cluster lacked.

## Cause

The rejoin rules ask the voters of the newest known membership. On such a disk that is nobody, so the voter was the most advanced of one.

## Fix

Nothing on that disk can tell, so the knowledge is kept elsewhere. Each voter writes its membership to `membership_file`, which is outside the data directory and survives a reboot. A voter
with no continuity marker that knows of no other voter then asks before it starts.

| The file | It waits for | It also asks |
|---|---|---|
| Is later than the disk, or of another history | The voters in the file | The configured voters |
| Matches the disk | Nobody: the configured voters are known to have left | The configured voters |
| Is absent, or the configured voters have changed since | The configured voters | |

A later membership in an answer hands over to the ordinary rejoin rules. The second row lets a recovered or reduced cluster of one voter reboot unattended.

Two further defences cover the loss of the file too.

- A voter that founds a cluster alone gives etcd a random token. With the constant one, it got the cluster id and member id that it had before, so the others took it for their old member, which
  had lost its log and votes. That explains an earlier run in which the empty voter served the old state with no rejoin.
- A lone voter that is sent a later membership which lists it reads its log's head. If the log still lacks that membership, it has forked, and the voter stops for good. Before, it served the fork indefinitely.

## Rejected

| Option | Why not |
|---|---|
| A command or flag that founds a cluster | It is the only complete fix for the empty disk. But every hand-written configuration of one voter would stop working, and a flag in a configuration or a unit comes back with the machine |
| Always wait for the configured voters | A recovered voter lists dead voters, and would need an operator at each reboot. It does nothing for a configuration that lists no other |
| Wait for an announcement before founding | It delays every new cluster, and fails in the same partition |

## What remains

If the file is lost or rolled back together with the disk, and the configuration does not help, the voter starts alone until it hears from the others. A lone voter with no file whose
configuration lists dead voters waits after a reboot, and says so.

This fix caused two bugs: [two locations of the file](two-membership-files.md), and [a deadlock after a power loss](power-loss-while-second-voter-joins.md).

Tests: `test_founder_of_a_grown_cluster_does_not_go_on_alone`, `test_the_last_voter_of_a_reduced_cluster_reboots_unattended`, and `tests/cases/known/ks1-*.sh` and `ks2-*.sh`.
