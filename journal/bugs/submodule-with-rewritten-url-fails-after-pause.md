# A paused voter failed the sync of a submodule with a rewritten URL

**Found by** a model that had not written the code, testing the fixes of clones, mounts and timeouts. One of three voters was paused for 25 s, and `weir sync --recurse-submodules` exited with 3. Release 0.3.0 waits and succeeds.

**Cause.** A regression of the stall timeout. Git applies `http.<node>.lowSpeedTime` after `url.<base>.insteadOf`, and to a URL with a user name. `try_other_nodes` recognized neither form, and returned before its last attempt without the timeout.

**Fix.** That attempt follows every stall, whatever the URL.

**Still open** (from reading). Such a URL does not fail over: the sync waits for a paused node, and fails if the node is down. Git rewrites a URL only once, so failover would have to resolve the user's rules and keep the user name.

**Test:** the case `submodule-with-rewritten-url-fails-after-pause`. `URL_FORM=user` selects the second form.
