#!/usr/bin/env bash
# Promise: a token without grants has its groups' grants; `--maintain` and `--admin` grant their scope.
# Trigger: `group create leads ada --write game tools --maintain game --admin tools`.
# Expected: game:maintain and tools:admin, or a refusal. Failure: exit code 0, and the group has game:write and tools:write.
# CONTROL=1: each repository is named once.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
cd "$WORK" || exit 2
declare_nodes a
export WEIR_URL=${URL[a]}
write_config a a
start_node a
wait_until 60 is_ready a || fail_setup "voter a is not ready"
for name in game tools; do weir admin repo create $name >/dev/null || fail_setup "repo create failed"; done
options=(--write game tools)
((CONTROL)) && options=()
weir admin group create leads ada "${options[@]}" --maintain game --admin tools >/dev/null || exit 0
listing=$(weir admin group list | tail -1)
[[ $listing == *game:maintain* && $listing == *tools:admin* ]] || report_wrong "the group lacks the higher grants: $listing"
