#!/bin/bash
# Promise: the recovery runbook gives a working cluster. Needs a mount namespace.
# Trigger: the service sees its configuration directory read-only, as with the unit's ProtectSystem=full, and the operator's shell can
#   write it, as when /etc/weir belongs to the user weir. The operator follows "A lost quorum".
# Expected: the recovered voter serves.
# Failure: recover and the service choose different default membership files. The service refuses the recovery and advises emptying the
#   only data directory, or running recover again, which changes nothing.
# Control: the directory is read-only for recover too.
. "$(dirname "$0")/../lib.sh"
configure_git weir.retryTimeout=5s
mkdir -p $WORK/etc $WORK/var-lib/weir-membership
cat >$WORK/sandboxed-server <<END
#!/bin/sh
exec unshare --mount sh -ec 'mount --bind $WORK/var-lib /var/lib; mount --bind -o ro $WORK/etc $WORK/etc; exec weir-server "\$@"' sh "\$@"
END
cat >$WORK/unsandboxed-server <<END
#!/bin/sh
exec unshare --mount sh -ec 'mount --bind $WORK/var-lib /var/lib; exec weir-server "\$@"' sh "\$@"
END
chmod +x $WORK/sandboxed-server $WORK/unsandboxed-server
start_service() { start_process voter1 $WORK/sandboxed-server run --config $WORK/etc/node.toml; }
for index in 1 2 3; do configure_voter $index "1 2 3"; done
sed "s|directory = '|&$WORK/|" $WORK/voter1.toml >$WORK/etc/node.toml
start_service
start_node voter2 voter3
export WEIR_URL=${URL[voter1]}
REMOTE=$WEIR_URL/game.git
wait_until 60 is_healthy || fail_setup "no cluster: $(tail -3 "$WORK/voter1.log")"
create_repository game
commit_file a first
git push -q $REMOTE main && wait_until 30 is_healthy || fail_setup "no push"
stop_node voter1 voter2 voter3
[ -e $WORK/var-lib/weir-membership/voter1 ] || fail_setup "the service wrote no membership file"
program=$WORK/unsandboxed-server
! is_control || program=$WORK/sandboxed-server
for _ in 1 2; do
  $program recover --config $WORK/etc/node.toml --accept-data-loss --replace >/dev/null || fail_setup "recover refused"
  start_service
  wait_until 10 curl -sf -m 2 $WEIR_URL/readyz && report_right "the recovered voter serves"
  stop_node voter1
done
report_wrong "after two recoveries: $(tail -20 $WORK/voter1.log | grep -m1 -o 'is from a recovery that was not run.*')"
