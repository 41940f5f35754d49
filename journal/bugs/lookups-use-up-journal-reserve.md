# du on a full disk made every deletion fail

A model that had not written the code found this, testing mounts. The first lookup of a directory appended a record to the journal, and 12,000 of them used up the reserve that deletions need. Deferring the records is no help, since the next deletion had to write them all first.

With less than 4 MiB free, such a directory gets no record. It is as its source describes it, so a restart derives it again. A transaction first writes the records of the directories that it names, and of their ancestors. A switch writes all, since it compares directory nodes that it does not change.

Never writing the records at a lookup was rejected: after a remount, a sync would give new times to unchanged files. The simulated disk reports no space, so `TreeSimulation` runs the new path.

Test: the case `full-disk-refuses-deletion-after-du`.
