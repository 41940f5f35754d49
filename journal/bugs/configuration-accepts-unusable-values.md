# The configuration accepted values that cannot work

Found by a model that had not written the code, testing the operator's tools.

| Accepted | Harm | Now |
|---|---|---|
| `runtime_directory` or `membership_file` inside a voter's data directory | They are lost or rolled back with the disk whose loss they must detect | Refused, also through a symbolic link |
| `etcd.quota = 8` | The voter is never ready | At least 1 MiB |
| An `[object_store]` table without `url` | The voter silently has no store | `url` is required |

The default `membership_file` is beside the configuration, and is not checked: refusing it would stop a node that keeps its configuration in its data directory, and that has set nothing wrong.

**Cost.** A node with such a value does not start until it is corrected. **Test:** `NodeConfigTest.NamesTheLineAndKeyOfABadValue`.
