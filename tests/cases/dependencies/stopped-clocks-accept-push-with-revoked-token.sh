#!/bin/bash
# resumed-voter-accepts-revoked-token.sh, on a machine that resumes with every clock stopped.
STOPS_ALL_CLOCKS=1 exec "$(dirname "$0")/resumed-voter-accepts-revoked-token.sh"
