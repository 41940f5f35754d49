#!/bin/bash
# Promise (L3): no new commit, on a branch or a tag, may edit a file that another identity has locked.
# Trigger: ada holds the default lock. bob pushes an edit to release/1, which has its own scope, with a tag of that commit.
#   cy pushes to release/1 first, so bob's branch update fails its compare-and-swap.
# Expected: the tag is refused too, since no branch has its commit.
# Failure: the tag is created.
# Control: bob pushes only the tag.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
run_step git -C "$WORK/seed" push "$REMOTE" main:release/1
run_step run_admin rule set game lock-scope 'release/*'
clone_with_weir ada
clone_with_git cy bob
use_identity ada
run_step weir lock art/hero.psd
use_identity cy
commit_file src/a.c v1
use_identity bob
commit_file art/hero.psd bob
git tag v1.0
printf '#!/bin/sh\nunset GIT_DIR\nWEIR_TOKEN=%s git -C %s push -q origin HEAD:release/1\n' "$(cat "$WORK/cy.token")" "$WORK/cy" >.git/hooks/pre-push
chmod +x .git/hooks/pre-push
refspecs=(v1.0)
is_control || refspecs+=(HEAD:release/1)
git push origin "${refspecs[@]}" 2>"$WORK/push.log"
grep -q 'stale info\|is locked by ada' "$WORK/push.log" || fail_setup "no refusal: $(cat "$WORK/push.log")"
[ "$(read_remote_file release/1 art/hero.psd)" = v0 ] || fail_setup "release/1 has bob's edit"
[ -z "$(git ls-remote origin refs/tags/v1.0)" ] || report_wrong "tag v1.0 has bob's edit of the locked file, and no branch has it"
echo "OK: the tag was refused"
