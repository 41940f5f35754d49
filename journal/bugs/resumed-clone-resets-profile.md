# A resumed clone reset the profile

Found by a model that had not written the code, testing the clients. A clone failed in a submodule, its user changed the profile, and the repeated clone went back to its own. Mounts did not.

**Cause.** The checkout that follows a moved branch or tag passed the clone's selection again.

**Fix.** Only the first checkout does. It writes the selection before it moves HEAD, so a workspace with a commit has one.

**Test.** `test_a_resumed_clone_keeps_a_profile_that_the_user_has_changed`.
