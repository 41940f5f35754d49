# A new group passed the rule of a restored repository

**Found by** a model that had not written the code, testing groups and rules.

**How it showed.** A repository with a rule for `@leads` was deleted. The group was deleted, its name was used again, and the repository was restored. The new group's members could push.

**Cause.** Rules name groups by name, which is safe only while a named group cannot be deleted. The check skipped deleted repositories. It also ran in the
route, before the command, so a concurrent `rule set` could pass between the two, which a later tester reproduced.

**Fix.** The check covers every repository that can still be restored, and from format level 4 on it runs inside `ChangeGroup::apply`. The route keeps it for level 3.

**Rejected.** Naming groups by id: rules in a backup must match the groups that an operator creates again in a new cluster.

**Cost.** Such a group cannot be deleted until the repository is erased, or restored and its rule changed. Its members can be removed.

**Tests:** `GroupDeletion.*` and `tests/cases/trunk/group-named-by-deleted-repository-is-deleted.sh`.
