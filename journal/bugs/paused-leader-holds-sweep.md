# A leader that was paused in a sweep stopped all pushes

Found by a model that had not written the code, testing pauses. With the leader's `weir-server` paused during a sweep, and its etcd running, every push to that repository was refused for as long as the pause lasted.

Only the leader aborted an overdue sweep, and etcd had no reason to elect another. Now every voter aborts a sweep that it has seen open for 8 s. That is safe from any number of voters, since the command names the sweep's epoch,
and the collector already had to expect it. Aborting a foreign sweep at once stays with the leader.

The leader's other tasks (retention ticks, trimming, changes of members) still wait for the end of such a pause. None of them blocks a push.

Test: the case `leader-paused-in-sweep-stops-all-pushes`. It meets the window by chance, and can pass without having met it. Three runs with the fix each met it, and their pushes succeeded.
