# Submodules did not fail over if connecting took over 3 s

**Found by** a model that had not written the code, testing the fixes of workspaces. It is a regression of [the probe](submodules-do-not-fail-over.md). With the submodule's node down and a slow proxy, the sync exited with 3.

**Cause.** Failover skipped every node whose probe timed out.

**Fix.** A probe only orders the nodes: the silent ones are tried after the others. The probe before the first fetch was checked, and already gives the node that it avoids a last attempt. The lazy fetch of a checkout uses the same loop.

**Rejected.** A longer timeout only moves the limit. Skipping silent nodes if one has answered fails when that one is cut off from the majority.

**Cost.** A fetch that fails on all answering nodes waits for each silent one, as in 0.4.0: 10 s, or 5 minutes before a TLS handshake.

**Test.** The case `slow-probe-prevents-submodule-failover`.
