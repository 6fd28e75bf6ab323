# `profiles=true` over the lookup quota counted as an internal error

- **Found by** a model testing 0.5.0.
- **How it showed.** The links were saved, but the node logged a stack trace and raised `idgraph_internal_errors_total`.
- **Cause.** The quota's refusal is an HTTP error, and it reached a helper that knows only the cluster's failures.
- **Fix.** `Enrichment` ends a refused lookup itself.
- **Cost.** None.
- **Test.** `EnrichmentTest.overTheLookupQuotaALinkIsSavedWithoutItsProfileAndIsNoInternalError`.
