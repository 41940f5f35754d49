#!/bin/bash
# Promise: after SIGKILL at any point of a clone the repeated command succeeds, also in its submodules, and no lock
#          file needs manual removal.
# Trigger: a clone of a long history is killed while Git checks out a submodule. The computation of changed-path
#          filters, which that clone has started in the background, still runs when the clone is repeated.
# Expected: the repeated clone removes the submodule's abandoned index.lock, and succeeds.
# Failure: it takes its own `git commit-graph write` for the possible owner of that lock, and fails.
# CONTROL=1 sets commitGraph.changedPaths=false.
. "$(dirname "$0")/../lib.sh"
start_cluster 1 0
weir admin repo create library >/dev/null || fail_setup "no repository"
git init -q "$WORK/library" && cd "$WORK/library" || exit 2
commit_file .gitattributes 'file filter=delay' && commit_file file content && git push -q "$WEIR_URL/library.git" main || fail_setup "no library"
library_commit=$(git rev-parse HEAD)
cd "$WORK/source" || exit 2
# The commits alternate between two trees of 200 directories, so the filters take long and the objects are few.
for version in 0 1; do
  for index in $(seq 200); do mkdir -p "data/$index" && echo "$version $index" >"data/$index/file"; done
  git add data && trees[version]=$(git write-tree --prefix=data/)
done
python3 - "$library_commit" "${trees[@]}" <<'PYTHON' | git fast-import --quiet || fail_setup "no history"
import sys
for index in range(60000):
    print(f"commit refs/heads/main\ncommitter t <t@example.invalid> {1700000000 + index} +0000\ndata 0")
    print(f"M 040000 {sys.argv[2 + index % 2]} data")
print(f"M 160000 {sys.argv[1]} library\nM 100644 inline .gitmodules\ndata <<END")
print('[submodule "library"]\npath = library\nurl = ../library.git\nEND')
PYTHON
git push -q "$REMOTE" main || fail_setup "no push"
cd "$WORK" || exit 2
! is_control || git config --global commitGraph.changedPaths false
# The driver holds the first checkout of the submodule until the kill.
git config --global filter.delay.smudge "if mkdir '$WORK/paused' 2>/dev/null; then sleep 200; fi; cat"
start_process clone weir -q clone --recurse-submodules "$REMOTE" workspace
wait_until 120 test -d paused || fail_setup "the clone did not reach the submodule: $(cat clone.log)"
kill_process clone
[ -e workspace/.git/modules/library/index.lock ] || fail_setup "no index.lock"
sleep 6 # The computation starts 5 s after the checkout.
is_control || ! flock -n workspace/.git/weir/commit-graph-runs true || fail_setup "the computation has ended"
output=$(weir -q clone --recurse-submodules "$REMOTE" workspace 2>&1)
exit_code=$?
flock -w 150 workspace/.git/weir/commit-graph-runs true
[ $exit_code = 0 ] || report_wrong "the repeated clone exited with $exit_code: ${output//$'\n'/ }"
[ "$(cat workspace/library/file)" = content ] || report_wrong "the submodule is incomplete"
report_right "the clone was resumed"
