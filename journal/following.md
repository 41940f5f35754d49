# Following

With 3,000 agents, a storm's time goes to the servers' links and the agents' cores, in the seconds after a merge. The merged branch
is on the server minutes earlier, and the agents are idle then.

## Where followed history lives

| Option | Result |
|---|---|
| In the workspace, under hidden refs or none | Git takes any commit in a promisor pack as proof of its history, and the server promises only what a ref has reached in the retention period. A force-pushed branch would leave commits that look fetched, and the workspace would grow without a bound |
| As stored responses | A plan depends on the haves and the want. The merge's plan shares few slices with the branch's, and none with a trunk that was fetched in steps |
| As increments in the host store, offered as haves | Chosen. The cluster still plans every fetch, and the workspace imports only what the want reaches |

## Polling, not watching

A follower of a busy trunk fetches every 45 s whatever happens, so events would be discarded. A poll needs no cursor, which a recovery
or a restore would invalidate, and no thread of a node.
