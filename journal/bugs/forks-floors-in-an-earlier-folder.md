# A fork's floors in an earlier folder passed for later removals (partly open)

- **Found by** a model testing erasures on real nodes.
- **It showed** when a forked tenant's archive got another folder before `tenant recover`. A plain erasure in the fork lifted her archived suppression, and a repeated erasure found no profile left to take.
- **Cause:** the recovery took only the present folder for the fork's.
- **Fix:** a folder is also the fork's if its last removal follows a cold restore that the kept history has not been through, and is not past the home.
- **The same area:** a recovery that kept the home's history took a former archive's suppressions from before the fork, and so undid an `unsuppress`. Only floors that have changed since the fork now count.
- **Left:** a `restore --yes` after the loss of such a cluster knows of no fork. Not archiving a fork's floors would lose its erasures instead. No fix was tried.
- **Cost:** none.
- **Test:** `ForkedFloorsTest`. `norDoTheyInARestore` is expected to fail.
