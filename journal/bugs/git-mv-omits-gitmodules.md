# git mv of a submodule committed the old .gitmodules

A model that had not written the code found this, testing mounts. `git mv` and `git rm` ask the fsmonitor hook, then rewrite `.gitmodules`, and still trust the hook's answer when they stage it.

The hook now always reports that file if it exists, which costs Git one `lstat` and a listing of the root. Refusing the monitor to those two commands was rejected: Git would visit the whole mount.

Tests: the case `git-mv-of-submodule-omits-gitmodules`, and `test_git_rm_of_a_submodule_stages_gitmodules`.
