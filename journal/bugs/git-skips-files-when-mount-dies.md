# A Git command may skip files while its mount's process is killed

Known from the journal. **Open.** The case `git-skips-files-when-mount-is-killed` shows it: `git status` exits with 0 and lists nothing.

Once the process is dead, the kernel answers Git's calls with `ENOTCONN`, and no code of Weir runs. Git takes some failed calls for an absent file or an unreadable directory, and goes on. Only a second process that keeps the FUSE connection and resumes its requests could hide the death. It would need every node id that the kernel holds, which today are only in memory. That is a redesign of the mount.

Repeat the Git command after such a crash.
