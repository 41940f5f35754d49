# New bases at a full quota kept old pins from being renewed

Found by a model that had not written the code, testing the fixes for local work.

## How it showed
With a full quota, 30 pinned branches and 40 new bases, only 18 pins were renewed, the same ones each time.

## Cause
`pin_within_quota` gave up whole batches after 32 refusals, with the renewals in them.

## Fix
The halving goes down to single ids. Sending the ledger's pins first was rejected: the daemon renews pins without writing the ledger, so only the server knows which are live.
The cost, only at a full quota, is fewer than two requests for each id: up to 1,600 for the tags, 16 times in a retention period.

## Tests
`tests/cases/client/new-bases-at-quota-stop-renewal-of-old-pins.sh`.
