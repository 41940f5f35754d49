# A filter driver in a submodule got no credential from `WEIR_TOKEN`

A model that had not written the code found this, testing the checkout of submodules. With `WEIR_TOKEN` as the only credential, Git LFS in a submodule failed, and the unforced sync exited with 9. No release had it.

**Cause.** Since `weir` [writes a submodule's files itself](save-lost-in-submodule.md), `FilterDrivers` starts Git there, and not `SubmoduleGit`. Only the latter added the credential helper for the cluster's nodes,
and the variable that keeps the token from other hosts.

**Fix.** `SubmoduleGit::bind_token` puts both into the submodule's `GitDirectory`, so every Git command for that directory has them. The forced sync and `verify`, which run a submodule's clean filters, use it too.

**Rejected.** Leaving the checkout to Git whenever the variable is set: that would lose racing saves again.

**Limit.** The long-running `git hash-object` gets the binding, but not the helper: a clean filter needs no credential.

**Tests.** `test_a_filter_driver_in_a_submodule_gets_the_bound_token`, and the case `submodule-lfs-driver-lacks-weir-token`.
