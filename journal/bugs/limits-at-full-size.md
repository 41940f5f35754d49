# Four limits that showed only in long or full-size runs (open)

All are known from the journal. They were read again, and no run was made to reproduce them.

| Limit | State |
|---|---|
| [Uploads lag behind an import](../full-size.md), and the voters' disks fill | Pushes are refused with the cause, and succeed later. Uploads from every voter would be speed work |
| [Voters on saturated links](../swarm.md) time out on each other, and answer 503 | Seen once. Longer timeouts would delay every failover. A fix needs priority for the voters' traffic, or a link of their own |
| [Tombstones are never dropped](../garbage-collection.md), and a sweep of about 60 million scattered entries exceeds a log command | The sweep is aborted, and nothing is lost. Deleting a part of the garbage is unsound as it stands: a push relies on the closure of every stored object, so the parts would have to go from the roots down. The manual states the limit |
| [An edge took 9 to 12 s to drain](../fault-testing.md) while it asked for a replaced segment | Clients used other nodes meanwhile. Draining has changed since, and this was not tried again |
