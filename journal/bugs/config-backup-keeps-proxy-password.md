# The backup of the configuration keeps a proxy's password

Found by a model that had not written the code, testing the fixes of syncs and submodules. The password of a `socks5://` proxy stayed in `weir-saved-config` after its removal, until the next command.

**Cause.** The check of [the backup](power-loss-damages-configuration.md) had been narrowed to HTTP URLs and to keys.

**Fix.** It also finds a password in a URL of any scheme, a proxy with a user and no scheme, and `password=`, `token=`, `secret=` or `sshpass` in a value. It joins continued lines first. An SSH URL with only a user keeps the backup.

**What remains.** It is a heuristic, and misses a secret under any other name.

**Tests.** `config-backup-keeps-proxy-password.sh`, and `test_no_backup_of_the_configuration_holds_a_credential`.
