# A late plain upload landed behind `archive_purged_to`

- **Found by** the author of [fenced uploads](../fenced-uploads.md), and shown by a model testing known issues.
- **How it showed.** On a service without multipart uploads, a delayed `PUT` put an erased login back for 13 seconds.
- **Cause.** Such an upload had no draft, so no pruner knew of it.
- **Fix.** It gets a draft too, which goes once its only attempt has been answered. One that was never sent can be aborted by its node. After a retry or a failure the draft stays, and cannot be aborted for an hour, since S3 refuses a request 15 minutes after it was signed. The pruner meanwhile holds the position back, and lists `purge_waiting`.
- **Cost.** Two more requests for each object on such a service. One that takes requests of any age is still not fenced, nor is an open multipart upload in a folder that its cluster has left.
- **Tests.** `S3StoreTest.aPlainUploadThatMayStillArriveStaysListedUntilItsRequestHasExpired`. Two tests there now expect the draft's requests too.
