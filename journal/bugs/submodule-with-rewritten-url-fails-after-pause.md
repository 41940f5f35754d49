# A paused voter failed the sync of a submodule with a rewritten URL

**Found by** a model that had not written the code, testing the fixes of clones, mounts and timeouts. One of three voters was paused for 25 s, and `weir sync --recurse-submodules` exited with 3. Release 0.3.0 waits and succeeds.

**Cause.** A regression of the stall timeout. Git applies `http.<node>.lowSpeedTime` after `url.<base>.insteadOf`, and to a URL with a user name. `try_other_nodes` recognized neither form, and returned before its last attempt without the timeout.

**Fix.** That attempt follows every stall, whatever the URL.

**Failover.** Such a URL still failed if its node was down, since Git rewrites a URL only once. `weir` now asks Git for the effective URL (`ls-remote --get-url`), and adds a rule from the whole configured URL to the same URL on another node, with its user name. Origins are compared after parsing, so a URL that omits the default port counts too.
The longest rule wins, but of two equal ones the first, and the command line comes last. So the rule is in a file in memory that Git reads as the system's configuration, and that includes the real one. It also keeps a password off the command line.
Setting `submodule.NAME.url` was rejected: a clone would store the other node's URL. `test_submodule_failover.py` has the three forms.

**Test:** the case `submodule-with-rewritten-url-fails-after-pause`. `URL_FORM=user` selects the second form.
