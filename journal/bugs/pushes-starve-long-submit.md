# Plain pushes starve a long submit (open)

**Known from the journal.** A model reproduced it: a job pushed to main in a loop, and a submit of 5,000 commits failed after 30 s, with "it is safe to submit again". Nothing is lost.

**Cause.** A batch is replayed on the branch's tip, and takes effect only if the branch has not moved since. A plain push is never rewritten or queued, so it wins whenever the replay takes longer than the interval between pushes.

**Why it stays open.** Pushes commit on any voter, so only a reservation of the branch in the log could hold them back. That needs a lease that ends when its voter fails, and would stop pushes for its duration. It was not tried.
A rule that permits only submits to the branch avoids the race.

**Test:** `pushes-starve-long-submit.sh` is expected to fail.
