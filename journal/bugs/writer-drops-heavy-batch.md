# `MultiTenantWriter` reported events as refused that it had batched too many of

- **Found by** a model reading the code, as a lead.
- **How it showed.** Against a fake node that answers as the API documents, valid events came back as `refused`, `request_too_large`. One try on real nodes, with 20,000 events of 16 short identifiers, stayed under the limit.
- **Cause.** A request of many tenants reports one tenant's excess in its results, and the writer halved a request only after a 413.
- **Fix.** `BatchSender` sends those events again in halves, before anything later. Only an event that is refused alone stays so.
- **Cost.** The other tenants of that request get their results after the halves.
- **Test.** `MultiTenantWriterTest.eventsThatAreTooMuchTogetherGoAgainInSmallerRequests`.
