#!/usr/bin/env bash
# Promise: docs/operators/migration.md: the script "pushes 100,000 commits at a time, which bounds the memory".
# Trigger: a history of merged topic branches: 40 merges of 50 commits each, imported with a step of 100 commits. The server's
#   push.max_objects stands for its memory, and allows five times the objects of 100 commits.
# Expected: the import succeeds. Failure: a step counts only first-parent commits, so all 2,040 commits go in one push, which is refused.
# CONTROL=1: the same commits in a linear history.
# IMPORT_SCRIPT names the import script; the default is weir-import-repository, or scripts/import-repository below the current directory.
IMPORT_SCRIPT=${IMPORT_SCRIPT:-$(command -v weir-import-repository || echo "$PWD/scripts/import-repository")}
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s maintenance.autoDetach=false
[ -f "$IMPORT_SCRIPT" ] || fail_setup "set IMPORT_SCRIPT"
start_named_nodes a "" "push.max_objects = 1500"
create_repository game
python3 - $CONTROL <<'END' | git fast-import --quiet || fail_setup "fast-import failed"
import sys
last_mark = 0
def write_commit(*parents):
    global last_mark
    last_mark += 1
    print(f"commit refs/heads/main\nmark :{last_mark}\ncommitter t <t@example.invalid> {1600000000 + last_mark} +0000\ndata 0")
    for keyword, parent in zip(("from", "merge"), parents):
        print(f"{keyword} :{parent}")
    print(f"M 100644 inline counter\ndata <<EOT\n{last_mark}\nEOT\n")
write_commit()
for _ in range(40):
    trunk_mark = last_mark
    for _ in range(50):
        write_commit(last_mark)
    write_commit(*([last_mark] if sys.argv[1] == "1" else [trunk_mark, last_mark]))
END
output=$(bash "$IMPORT_SCRIPT" . $REMOTE 100 2>&1) || report_wrong "$(grep -m1 -i 'unpack' <<<"$output")"
