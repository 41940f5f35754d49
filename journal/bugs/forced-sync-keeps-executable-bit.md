# A forced sync of a mount kept a wrong executable bit

A model that had not written the code found this, testing mounts. Under `core.fileMode=false`, a rewritten file with the right bytes counts as right and is kept. The switch then reset its permissions from the file's own executable bit.

It now takes the bit from the target's entry, as a checkout of real files does. Replacing the file instead would also be right, but gives it a new time, which repeats builds.

Test: the case `forced-sync-keeps-wrong-executable-bit`.
