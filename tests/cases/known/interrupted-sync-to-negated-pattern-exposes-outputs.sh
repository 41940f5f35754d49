#!/bin/bash
# Known issue: the README describes it.
# Promise: Git ignores an output directory.
# Trigger: a cleaning sync brings the first negated patterns of .gitignore, and gets SIGINT during its `git clean`.
# Expected: Git still ignores the outputs. Failure: out/.gitignore is not written yet, so `git status` lists them until the next sync.
# CONTROL=1 sends no signal.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
commit_file readme text
git push -q "$REMOTE" main && weir -q clone --virtual --output-directory out "$REMOTE" "$WORK/workspace" || fail_setup "no mount"
commit_file .gitignore $'*\n!*/\n!*.c\n!.gitignore'
git push -q "$REMOTE" main || fail_setup "no second commit"
cd "$WORK/workspace" && echo output >out/generated.c || fail_setup "no output"
mkdir "$WORK/bin"
cat >"$WORK/bin/git" <<SCRIPT
#!/bin/sh
case " \$* " in *" clean "*) touch "$WORK/started" && until [ -e "$WORK/released" ]; do sleep .05; done ;; esac
exec "$(command -v git)" "\$@"
SCRIPT
chmod +x "$WORK/bin/git"
start_process sync env --default-signal=INT PATH="$WORK/bin:$PATH" weir sync --force --clean
wait_until 30 test -e "$WORK/started" || fail_setup "the clean did not start"
if is_control; then touch "$WORK/released"; else kill -INT -- "-${PID[sync]}"; fi
wait_until 30 has_exited "${PID[sync]}" || fail_setup "the sync did not end"
status=$(git status --short) || fail_setup "no status"
[ -z "$status" ] || report_wrong "Git lists the outputs: $status"
report_right "the outputs are ignored"
