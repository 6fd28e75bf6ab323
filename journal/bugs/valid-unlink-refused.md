# A valid unlink was refused for good

- **Found by** a model that checked a record of clients' requests under faults.
- **It showed** in `POST /v1/events`, through a node that could not learn the tenant's policy in time. An unlink of an address and its hash got `too_few_identifiers`, so nobody sent it again.
- **Cause:** such events were judged by the default policy, under which the two are one identifier.
- **Fix:** without the policy an event is refused only for what no policy could mend, and the rest get `retry`. A first attempt refused nothing at all, and the promise check caught that.
- **Cost:** an event with an invalid identifier is refused only once its tenant answers.
- **Test:** `StrainedClusterTest.noEventIsRefusedByAGuessAtItsTenantsPolicy`.
