# A stop during git gc prevented the next mount

A model that had not written the code found this, testing mounts. The stop moves the Git directory into the workspace, and the running Git created directories at the old path again. The next mount took them for a copy's Git directory.

A directory there with neither `config` nor the control mount point is no workspace. The mount moves it to `weir-virtual/stray-*`, and does not delete it, in case Git wrote objects there.

The case depended on timing, and its control took 80 s. `test_mount_ignores_what_git_created_at_the_old_path_of_its_directory` replaces it.
