#!/bin/bash
# Promise: errors never show a URL's password.
# Trigger: the remote's URL has a token as its password, and a misspelt scheme.
# Expected: the error omits the password.
# Failure: it prints the whole URL, for example into a build's log.
# CONTROL=1: the URL has a wrong port instead.
. "$(dirname "$0")/../lib.sh"
configure_git pull.rebase=false weir.cacheSize=0
cd "$WORK" || exit 2
start_team_cluster 1 0
seed_repository
clone_with_weir ada
use_identity ada
token=$WEIR_TOKEN
unset WEIR_TOKEN
if is_control; then
  git remote set-url origin "https://ada:$token@127.0.0.1:$((PORT + 95))/game.git"
else git remote set-url origin "htps://ada:$token@127.0.0.1:$PORT/game.git"; fi
output=$(weir submit 2>&1)
! grep -qF "$token" <<<"$output" || report_wrong "weir submit printed: ${output//$token/TOKEN}"
