#!/bin/bash
# Known issue: only a barrier before every read would show the suspension.
# resumed-voter-accepts-revoked-token.sh with a read, on a machine that resumes with every clock stopped.
STOPS_ALL_CLOCKS=1 SENDS_READ=1 exec "$(dirname "$0")/resumed-voter-accepts-revoked-token.sh"
