# A fetch removed the private directory of a running fetch of 0.2.0

Known from the journal. The test makes such a directory itself: three fetches of two releases were not raced.

**Cause.** An unlocked directory counted as abandoned, but 0.2.0 takes no lock.

**Fix.** A fetch marks its directory with the sticky bit once it has locked it. One without the mark is removed only after a day.

**Cost.** The directory of a killed fetch of 0.3.0 stays for that day too.

**Test.** `test_fetch_keeps_a_recent_private_directory_of_release_0_2`.
