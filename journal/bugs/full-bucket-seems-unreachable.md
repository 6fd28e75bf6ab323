# A full bucket passed for an unreachable one

- **Found by** a model comparing the code with the SDK's behaviour.
- **It showed** as `archive_unreachable` with "S3 answered 403", where the service had said `QuotaExceeded`. Only uploads of over about 1 MiB showed it.
- **Cause:** the SDK sends those with `Expect: 100-continue`, and `HttpURLConnection` drops the body of a refusal that comes instead.
- **Fix:** after a refusal without a code, `S3Store` sends the upload again without that header. If the service hangs up on it, the first refusal stands.
- **Rejected:** never asking first. A service that hangs up would then give not even its status, such as 507. Apache's client would be a second HTTP stack.
- **Left:** a service that refuses with 400 or 403 and hangs up on a large body still shows as unreachable, with that status, until a small object is refused too.
- **Cost:** a large upload that is refused is sent once in vain.
- **Tests:** `S3StoreTest.aLargeUploadThatIsRefusedUnreadIsToldWhy` and `itsStatusIsKeptIfTheServiceHangsUp`.
