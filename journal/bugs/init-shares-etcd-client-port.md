# `init` gave one port to two nodes

Found by a model that had not written the code, testing the operator's tools.

**How it showed.** With ports P and P+2 on one host, the second node's port was the first one's `etcd.client_port`.

**Cause.** The check compared the text of two URLs for each node, and the client port has no URL.

**Fix.** It compares all three addresses, with the client port from each node's configuration. Host names are compared without case, and `localhost` is 127.0.0.1. etcd's client port is always on 127.0.0.1, so voters on 127.0.0.1 and
127.0.0.2 with one port collided too. A voter's port above 65533, whose other ports wrapped around, is refused. Two DNS names of one machine are not detected, since `init` resolves none.

**Cost.** None. **Tests:** `test_init_refuses_bad_nodes_and_writes_nothing` and `test_init_refuses_a_later_node_on_a_port_of_an_earlier_one`, which have the tester's case.
