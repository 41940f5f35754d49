# A voter on a secondary address never joined

Found by a model that had not written the code, testing the setup guide. With each URL on a secondary address of its machine, the cluster never had a quorum, and no log named a cause.

**Cause.** etcd requires the source address of a peer's connection to be in its certificate. The kernel chooses the primary address, and etcd has no option to bind another. NAT has the same effect.

**Fix.** etcd runs with `--experimental-peer-skip-client-san-verification`. It still requires a client certificate of the cluster's authority, which only voters have. The node's own port never checked the address,
and gives such a certificate full control, so no right is added. Naming the cause in the status was rejected, since the set-up is valid.

**Tests:** the case `voter-with-second-address-never-joins`, which now requires a quorum and not only a logged cause. `test_etcd_refuses_the_key_of_an_edge` and `test_etcd_refuses_a_caller_without_a_certificate` still pass.
