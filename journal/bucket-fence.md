# Two clusters with one key prefix

## Problem

A staging cluster that was cloned from disk images had the original's key prefix. A branch was deleted on the clone, its
garbage collection deleted the object, and the original lost the branch: its voters had evicted their copies. The documentation
forbade this, which protected nobody.

An undeclared clone has the original's disks, certificates and configuration. Host identity and clocks do not help: a replaced
machine differs from its image too, and clocks may be wrong.

## A declared clone

`recover` starts a new prefix. The prefix of an object follows from its round, since each history's rounds are above those
of its ancestors. So no record changes, and a recovery costs the same for any number of objects. Scheduled deletions of earlier rounds
stay in the log until an administrator adopts the objects. Copying the objects to the new prefix was rejected: 40 TB.

## An undeclared clone

| Option | Verdict |
|---|---|
| Look for objects that the log does not know | A clone that only deletes writes none, and the listing is daily |
| One lease object with a conditional write | Not every S3-compatible store has `If-Match`, and only the loser would notice |
| One owner object that is read and overwritten | Two clusters can both read before either writes |
| **Log a random token, store it, then list all tokens** | Chosen. It needs only put, list and delete |

Of two clusters that each write before they list, the later sees the earlier. Neither deletes the other's tokens, so the earlier sees
the later at its next check. The finding is logged, and so outlives a change of leader. A check costs one log entry and four
requests for each prefix, once a minute.

Three details came from thinking about failures.

- A failed write may arrive later, so the log remembers 256 tokens, not one. It never forgets the token that is stored; otherwise
  256 failed writes would make the cluster's own token foreign.
- The first design wrote tokens only under the prefixes that the cluster may delete from. But after a real recovery the lost voters may
  start again as a second cluster, and delete what the recovered one has inherited. So a cluster writes under its inherited prefixes
  too. The price: a declared staging clone stops the original's deletions until it is destroyed. That costs storage, and the other choice data.
- An adoption deletes the foreign tokens, so a running clone would be invisible for up to a minute. Deletion therefore resumes only
  after a new grace period.

## What remains

If the original has stored no token since the image was taken, the clone sees what the original would see after a reboot. No protocol
can separate the two. The grace period gives the original a day to return.
