# A cleaning sync kept the conversions of an earlier job (fixed in part)

Known from the journal. After a job had written `info/attributes` or `core.autocrlf`, `sync --force --clean --clean-ignored` gave other bytes than a fresh clone.

**Fix.** That option promises the files of a fresh clone, so it now resets what decides their bytes, in submodules too: `info/attributes`, `core.autocrlf`, `core.eol`, `core.attributesFile`, `core.symlinks`, `weir.skipFilter`,
and the repository's keys of a filter driver that another scope defines too, as after `git lfs install --local --skip-smudge`. The expected values come from a `git init` in a temporary directory, so the user's template and the probe for symbolic links apply.
That runs only if there is something to compare. The old values go to `weir-replaced-*` in the Git directory, with a warning. The forced checkout already rewrites files after a change of these settings.

**Rejected.** A baseline recorded by the first cleaning sync: it would keep an operator's settings, but also those of a job that ran before it, and needs a command to change it.
An operator has the global configuration, `includeIf` and `init.templateDir`, which a fresh clone obeys too. Resetting the whole configuration would remove the keys that the manual tells operators to set.

**What remains.** A driver that only the repository defines stays. That is how `git lfs install --local` and git-crypt are set up, and removing it would give such agents pointers or ciphertext with exit code 0.
Files that the configuration includes are not edited, and a linked worktree resets nothing, since the settings are the main one's too. The root's mode stays.

**Cost.** Two more Git processes for the workspace and each submodule, with `--clean-ignored` only.

**Tests.** `cleaning-sync-keeps-attributes-of-earlier-job`, and the last two of `test_forced_sync_leftovers.py`. `cleaning-sync-keeps-driver-of-earlier-job` shows what remains.
