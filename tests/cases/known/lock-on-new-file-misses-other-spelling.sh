#!/bin/bash
# Trigger: ada locks a file that does not exist yet. bob pushes that name in another case, and in another Unicode normalization.
# Expected: his pushes are refused.
# Failure: they are accepted, and portable-paths then refuses the lock owner's own files.
# Control: bob uses the same spelling.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
start_cluster 1 0
start_lock_project
locked_paths=(villain.psd $'caf\xc3\xa9.psd') other_paths=(Villain.psd $'cafe\xcc\x81.psd')
! is_control || other_paths=("${locked_paths[@]}")
weir -q lock --new "${locked_paths[@]}" || fail_setup "no lock"
accepted=()
cd $WORK/bob || exit 2
for path in "${other_paths[@]}"; do
  commit_file "$path" bob
  git push -q origin main 2>/dev/null && accepted+=("$path") || git reset -q --hard origin/main
done
((${#accepted[@]} > 0)) || report_right "bob's pushes are refused"
cd $WORK/ada || exit 2
weir -q sync
commit_file villain.psd ada
report_wrong "bob pushed ${accepted[*]} past ada's locks; ada's push: $(git push origin main 2>&1 | grep -m1 -E 'main -> main')"
