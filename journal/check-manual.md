# A check of the operators' procedures

Each procedure ran once with f3284272, on three voters and an edge on loopback, with TLS and tokens.

| Procedure | What ran | Result |
|---|---|---|
| [A build farm](../docs/operators/sites.md#set-up-a-build-farm) | The site, the group, the token, and the commands of `checkout.sh` for one agent | Both status commands name the site |
| [An office](../docs/operators/sites.md#set-up-an-office) | The site, a clone and its status. The edge was already running, and had no preload | The status names the site |
| [A leaver](../docs/operators/security.md#a-leaver) | An identity with a lock and a token with grants of its own, without single sign-on | The token was refused, the lock was released, and a new token was refused |
| [A committed secret](../docs/operators/security.md#a-committed-secret) | A retention of 25 s, a lock on a file that a later commit edits, one workspace and two stock clones. Nothing was pinned | See below |
| [A new authority without downtime](../docs/operators/security.md#replace-the-authority) | Three rounds of restarts, beside a loop of `weir submit -m` | 120 of 120 submits succeeded |

## The committed secret

- The forced push was refused until the lock was broken, since the rebased commit edits that file.
- `weir sync` refused the rewritten branch and named `--drop-removed`, which removed the file.
- A stock clone merged the old history with `git pull --no-rebase`. The rule refused its push, and the server its submit.
- **After the retention period the same submit landed, with the secret.** The server knows a removed commit only for that period. The procedure therefore says to change the secret first, and to clone again.
  A lasting list of refused ids would close this, and was not built: it is new replicated state, which needs a bound, a place in backups, and an answer for erasure, which promises that nothing of the commit stays.
  A ref that kept the commit would keep the secret too. `old-clone-submits-removed-commit-after-retention`.

## The reported faults

Scripts outside the project reproduce 20 faults that were reported against 0.5.0, in daily work, imports and mounts. All 20 passed with that build, and Git 2.56 for those that need it.

## A wrong warning

`weir status` in a new `--agent` workspace at a commit id advised `weir pin`, although that commit was the tip of the default branch: such a workspace fetches no ref. It now asks the server before it warns.
