#!/usr/bin/env bash
# A lost object fails only the requests that need it, and not fetches of other objects.
# Trigger: one bit flips in a tree that only a side branch reaches, on the only voter, which later restarts. A developer runs
#   `git log -p` on main in an existing workspace.
# Expected: the log succeeds, since the workspace has every tree and all blobs of main are intact.
# Failure: the server's prediction for prefetch compares the trees of commits that are near in time, on any branch, and the
#   lazy fetch fails with its error. With weir.prefetchLimit=0 the same command succeeds.
# CONTROL=1 leaves out the damage.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
start_cluster 1 0
python3 - <<'END' | git fast-import --quiet || fail_setup "cannot create the history"
for index in range(300):
    branch, path = ("side", "side/only-on-the-side-branch") if index == 150 else ("main", f"code/file{index % 7}")
    print(f"commit refs/heads/{branch}\ncommitter t <t@example.invalid> {1700000000 + index} +0000\ndata 0")
    print("from refs/heads/main\n" * (branch == "side") + f"M 644 inline {path}\ndata <<EOD\nversion {index}\nEOD")
END
git repack -qadF
git push -q $REMOTE main side || fail_setup "push"
cd .. || exit 2
weir clone -q $REMOTE workspace || fail_setup "clone"
wait_until 20 test -s $WORK/voter1/repositories/*/history-index || fail_setup "the history index was not saved"
stop_node voter1
[ $CONTROL = 1 ] || python3 - $WORK/voter1/repositories/*/segments/*.segment <<'END' || fail_setup "the tree is not in a segment"
import sys
for path in sys.argv[1:]:
    with open(path, "r+b") as file:
        if (offset := file.read().find(b"only-on-the-side-branch")) >= 0:
            file.seek(offset); file.write(b"n"); sys.exit()
sys.exit(1)
END
start_node voter1
wait_until 30 is_ready voter1 || fail_setup "voter1 is not ready"

cd workspace || exit 2
timeout 120 git log -p main >/dev/null 2>$WORK/log.err && {
  echo "the log succeeded"
  exit 0
}
timeout 150 git -c weir.prefetchLimit=0 log -p -20 main >/dev/null 2>$WORK/retry.err || fail_setup "it also fails without prefetch: $(head -2 $WORK/retry.err)"
report_wrong "'git log -p main' failed, and works without prefetch: $(head -c 400 $WORK/log.err | tr '\n' ' ')"
