# One tenant's flood of key calls got other tenants' revocations refused

**Found by** a model testing the guards (the second half of busy-control-429-yet-saved).

**Cause.** The control leader had one limit for all waiting requests.

**Fix.** Creating and revoking keys each have an account for each tenant, apart from all other requests.

**Cost.** A tenant gets 429 with over 128 such calls waiting.

**Test.** `RevocationTest.oneTenantsFloodOfKeyCallsDoesNotHoldUpAnothers`.
