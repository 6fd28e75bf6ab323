# An erasure removed somebody other than the person shown

**Found** by a model testing the console in a browser. It opened a cookie's page, which showed Ann, and pressed Erase.
Before it confirmed, an unlink gave the cookie to Ben. Ben was erased for good, and Ann stayed.

**Cause.** The event named only an identifier, and the rules erased whatever profile had it by then.

**Fix.** An erasure can carry `if_profile` and `if_version`. `ErasureTerms` compares them when the event runs, and refuses
it as `profile_changed`. A spread tenant's planner asks the same class, so it detaches no held pair for an erasure that
will be refused. The version alone was not enough, since a tenant that is made again has the same positions.

**Cost.** The event has a new form, so the two fields are taken only at level 2. At level 1 they are refused as unknown,
as 0.5.0 refuses them. `EventCursor` tests the same bit as before for each event.

**Test.** `ErasureCallsTest`, in the tests whose names begin with `anErasureOfWhatWasShown`, whole and spread.
