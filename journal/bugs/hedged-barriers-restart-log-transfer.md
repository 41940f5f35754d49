# Hedged barriers kept restarting an edge's log transfer

Found by a model that had not written the code, testing the fixes of read barriers and recoveries. No release has the bug, which came with [hedged rounds](edge-waits-for-congested-voter.md).

An edge on a link of 2 Mbit/s had to fetch 2 MB of log entries while clients read refs. It received 13 MB in 53 s and still refused them. Release 0.4.0 caught up in 21 s.

**Cause.** A round waits for the entries up to its head, so it was late and was hedged. The hedged round selected whichever voter answered first, and a new selection cancels the transfer.
That bypassed the doubling of the lag timeout, which lets a slow transfer finish.

**Fix.** A hedged round replaces only a voter that has not reported a head since it was selected, or that has left a request for one unanswered for 1 s. The voter that it selects has reported one.
A transfer from a responsive voter therefore gets the whole lag timeout.

**Cost.** An edge follows a voter that has just fallen silent for up to 1 s longer, and at first [for its lag timeout](edge-follows-paused-voter.md) after a slow transfer.

**Rejected.** Keeping the selection only while a round waits for entries. By reading, hedged rounds that follow each other could then keep cancelling the request for the head.

**Failed attempts.** `edge-waits-for-congested-voters` failed with two earlier rules. The first counted any answer, but a voter without a quorum still answers polls for entries.
The second had no limit of 1 s, and failed once in four runs. By reading, a congested voter had answered a request from before the congestion.

**Tests.** The cases `hedged-barriers-restart-log-transfer-of-edge` and `edge-waits-for-congested-voters`.
