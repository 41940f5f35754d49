# Output directories

Each write in a mount is a round trip to its process, so release 0.2.0 made an output directory a symbolic link to the real disk. The kernel
resolves `..` from the link's target, so the target's ancestors held links back to the entries of the mount. That mirror gave wrong builds:
`sed -i ../config.mk` replaced a link in the mirror and every later build read that copy, the absolute links led into another workspace
after a move, and Git found no repository from there. No repair of a mirror can follow every rename, so `..` had to be the workspace itself.

| Design | `..` is the workspace | Needs |
|---|---|---|
| A symbolic link, with or without a mirror | No | |
| A bind mount of a directory on the real disk | Yes | Root, and one more mount to restore and remove for each directory. `rm -rf build` and `mv build` fail with `EBUSY` |
| FUSE passthrough | Yes | Root, Linux 6.9, and an open request for every file, which the mount declines today. Not built |
| **A plain directory of the mount** | Yes | Nothing |

## Measured
CMake and `ninja -j4` built libgit2 with debug information (470 files, 27 MB of outputs) in a fresh workspace, with the programs of 0.2.0, in
three alternating rounds. The 32-core machine had a load of 57 to 168, so the wall times are noisy and the mount's CPU time is the figure to trust.

| Compiled | Wall, s | Build's CPU, s | Mount's CPU, s |
|---|---|---|---|
| Real files | 19.9, 22.4, 14.3 | 47.2, 44.0, 41.9 | |
| Link | 19.7, 21.3, 14.7 | 48.8, 41.4, 41.8 | 0.21, 0.17, 0.24 |
| Bind mount | 20.1, 24.2, 14.0 | 49.4, 45.8, 38.8 | 0.22, 0.18, 0.20 |
| Plain directory | 33.4, 20.5, 17.4 | 45.3, 43.0, 44.5 | 1.98, 1.61, 3.04 |

| Every object from ccache | Wall, s | Build's CPU, s | Mount's CPU, s |
|---|---|---|---|
| Real files | 14.4, 6.7, 7.7 | 8.4, 7.9, 8.7 | |
| Link | 11.5, 5.9, 7.3 | 8.7, 7.7, 9.7 | 0.10, 0.14, 0.14 |
| Bind mount | 9.9, 6.1, 7.2 | 8.3, 8.1, 9.3 | 0.12, 0.13, 0.12 |
| Plain directory | 10.7, 8.4, 9.5 | 8.9, 9.0, 8.5 | 1.03, 1.72, 3.12 |

The plain directory adds 3 to 6% of CPU time to a build of small C files, and 10 to 35% to one that compiles nothing. It was chosen: it is no
mechanism at all, and a user who needs the rest can build outside the workspace. Its slowest run, 33.4 s, coincided with a rise of the load from 58 to 95.

## Existing outputs
| Option | Verdict |
|---|---|
| Rename each file into the mount's own storage | No copy, but a second writer of the journal, and a crash leaves the files in two places |
| **Copy through the mount, exchange the copy with the link, delete the original** | Chosen. It needs the space twice, once |

The copy keeps times, modes and hard links, so nothing is rebuilt. The original stays if any change time in it moved during the copy. So does
whatever else is in the old directory, such as an edit that the mirror had swallowed, and each sync warns of it.

## Cleaning
`info/exclude` ranks below every `.gitignore`, so a pattern such as `!*/` would have exposed the outputs to `--clean`. The sync also passes
them to `git clean` on the command line, which ranks highest. The first test of `--clean-ignored` with a profile found an empty directory
outside the cone: Git keeps it, because the index has entries below it. The sync now removes those itself.
