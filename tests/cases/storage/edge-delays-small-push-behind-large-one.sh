#!/usr/bin/env bash
# An acknowledged push becomes visible everywhere within 5 seconds.
# Trigger: an edge at a remote site (40 ms round trip, 20 Mbit/s) downloads 45 MB of history of another branch. A small commit is
#   pushed to main, and is fetched from the edge at once.
# Expected: the fetch ends within 5 s of the acknowledgment. The script allows 8 s.
# Failure: it waits for the whole earlier download, about 19 s.
# CONTROL=1 leaves out the large push.
. "$(dirname "$0")/../lib.sh"
configure_git core.compression=0 weir.cacheSize=0 weir.retryTimeout=10s gc.auto=0
VOTER_LISTEN_OFFSET=60
start_process link python3 $HELPERS/slow_link.py $WORK/is-slow $((PORT + 1)):$((PORT + 61))
start_cluster 1 1
VOTER=http://127.0.0.1:$((PORT + 61))/game.git
commit_random_file readme 100
git push -q $VOTER main || fail_setup "push of main"
git clone -q --single-branch ${URL[edge1]}/game.git ../developer || fail_setup "clone"
sleep 1
git checkout -qb import
commit_large_history 45000000
git checkout -q main
commit_random_file fix 100

touch $WORK/is-slow
[ $CONTROL = 1 ] || git push -q $VOTER import || fail_setup "large push"
git push -q $VOTER main || fail_setup "small push"
start_time=$SECONDS
timeout 120 git -C ../developer fetch -q
status=$? duration=$((SECONDS - start_time))
((status == 0 && duration <= 8)) || report_wrong "the fetch of the small commit from the edge exited with $status after $duration s"
echo "the fetch took $duration s"
