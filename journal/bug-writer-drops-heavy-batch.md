# `MultiTenantWriter` reported events as refused that it had batched too many of

- **Found by** a model reading the code, as a lead.
- **How it showed.** Thousands of valid events of 16 short identifiers each came back as `refused`, `request_too_large`. The Kafka source with `--tenant-from` made dead letters of them.
- **Cause.** A request of many tenants reports one tenant's excess in its results, and the writer halved a request only after a 413.
- **Fix.** `BatchSender` sends those events again in halves, before anything later. Only an event that is refused alone stays so.
- **Cost.** The other tenants of that request get their results after the halves.
- **Test.** `MultiTenantWriterTest.eventsThatAreTooMuchTogetherGoAgainInSmallerRequests`.
