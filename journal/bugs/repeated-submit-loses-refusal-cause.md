# A repeated submit lost the cause of its refusal

**Found by** a model that had not written the code, testing the core with a record of requests. Behind a proxy that drops responses,
`weir submit` said only "an earlier copy of the submit was refused".

**Cause.** The second copy of a refused submit finalizes it. `BatchBuilder::land_submit` checked that before locks and conflicts, so a third copy never reached them.

**Fix.** The check comes last, as for a push. The earlier checks change nothing, so a finalized submit still cannot land. The general message remains for a cause that has ended meanwhile.

**Test:** `test_refusal_names_its_cause_after_lost_responses`, which failed before the fix.
