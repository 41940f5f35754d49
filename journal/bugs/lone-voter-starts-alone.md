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

## A restored machine

The file was restored together with the disk, and the voter started alone. The file now holds its own birth time, which no copy of a file keeps. A lone voter with no continuity marker and a copied file
waits until the others announce themselves, or the operator deletes the file. That also applies to a machine that was moved by copying its files, which is the cost. `dev-cluster` accepts a copy by itself, since
its directory is the whole cluster. A file system without birth times detects nothing.

## What remains, and why no fix exists

Two cases are left: the machine is reinstalled with a configuration that lists no other voter, or all its blocks are restored from when it was alone. In both, no other voter's connection arrives.

Take the run in which that machine starts for the first time, or reboots on the day of the image, and must serve without an operator. In the faulty run it has the same files, with the same inodes and times. It receives the same
messages, namely none. It knows no address of a later voter, so it can ask nobody, and its clock may be anything in both runs. A program therefore serves in both runs or in neither.

| Way out | Why not |
|---|---|
| A command that founds a cluster, and one that confirms each reboot of a lone voter | The only complete fix. No single voter would survive a reboot unattended, and no hand-written configuration would start |
| A founding token that the first start consumes | It comes with the configuration, so the reinstall brings it back |
| A second copy of the file, or a rewritten configuration | It would pass the scripts, which delete only some files. A real reinstall removes it too |
| Ask the object store | It helps only a voter that has one and reaches it, and a reinstalled voter knows no key prefix. Not built |

The voter stops when the first announcement arrives, and those are sent every 2 s. A reinstalled one has no repository and no token, so it accepts a push only after an administrator has created both again.
`reinstalled-founder-founds-second-cluster.sh` and `block-image-of-lone-voter-starts-alone.sh` show the two cases.

A lone voter with no file whose configuration lists dead voters waits after a reboot, and says so.

This fix caused two bugs: [two locations of the file](two-membership-files.md), and [a deadlock after a power loss](power-loss-while-second-voter-joins.md).

Tests: `test_founder_of_a_grown_cluster_does_not_go_on_alone`, `test_the_last_voter_of_a_reduced_cluster_reboots_unattended`, `test_a_lone_voter_with_a_copied_membership_file_waits_until_it_is_deleted`,
and `image-of-lone-voter-starts-alone`, `empty-disk-founds-second-cluster` and `machine-image-of-lone-voter-starts-alone.sh`.

## The fork was sometimes not detected

That first test timed out in 4 of 39 runs under load. The check of the fork read etcd's head, and lost one of two races. Either that read no longer succeeded once the other members ran, and the voter stayed without a quorum and without the cause.
Or the comparison of heads called the member damaged first, and the voter replaced it again and again under its forked state.

The head is now needed only once in a process, and any barrier supplies it. After that a lone voter publishes each later membership before another node can know it, so one that it lacks is a fork.
The supervisor checks that every 50 ms, and before it starts a member.
