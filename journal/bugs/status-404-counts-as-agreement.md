# Any status 404 counted as a voter's agreement

Found by a model that had not written the code, reading [the agreement between voters](voter-log-forks-undetected.md). It was not seen on real programs.

**Cause.** A voter of an earlier release lacks the routes that confirm entries, so a 404 counted as agreement. An edge or a proxy at a voter's URL answers the same, and then one voter's log was published unchecked.

**Fix.** From format level 4 on, a 404 is a failure. That level is logged only after every member has reported it, and `member add` refuses an older node, so no real voter lacks the routes.
The level is read from the staged state, so the entry that raises it is already checked. Below level 4 the two answers cannot be told apart.

**Test:** `MajorityLogTest.CountsNoAbsentRouteAsAgreementAtFormatLevel4`.
