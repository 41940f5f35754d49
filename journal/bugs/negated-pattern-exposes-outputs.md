# A negated pattern made Git list a mount's outputs

Known from the journal. With `!*/` in a `.gitignore`, `git status` listed an output directory, and `git add -A` would stage it.

**Cause.** `info/exclude` named only the directory, and any `.gitignore` outranks that file.

**Fix.** It now also has `/PATH/**`, which matches the files where the negation matches only directories. A negation for files, such as `!*.c`, outranks that too. If there is one, and Git says that the directory is not ignored, a sync or a mount writes a `.gitignore` with `*` into it, unless it has one.

**Failed attempt.** Writing that file whenever the directory is not ignored. An existing test showed the needless extra file among the outputs.

**What stays.** A negation that names an output by its whole path applies, as its author intends. A build that deletes the added file exposes the outputs until the next sync.

**Cost.** One Git process for each output directory in each sync. **Test.** The case `negated-pattern-exposes-output-directory`.
