# Two restored tenants drew the same ID

Fixed.

`restore --all` of 30,003 tenants left one out. A second restore of the same archive had them all. The script had not kept the first one's message, so the cause is inferred.

**Cause.** A stand-in's ID is drawn from a billion, and one that was taken failed its tenant with "another restore has taken over". With 30,000 tenants that happens in 36% of
restores, and with 100,000 in 99%. A recovery beside the old shards did not notice such a clash, and would have gone on with the other tenant's ID.

**Fix.** An ID that is used is drawn again, also if it is taken while the request travels. A recovery fails in that last case, and can be run again.

**Test.** `StandInIdTest`.
