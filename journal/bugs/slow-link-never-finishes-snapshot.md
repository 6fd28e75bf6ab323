# A snapshot never ended on a slow link

- **Found by** a model trying other systems' public reports.
- **It showed** at 2 Mbit/s, where 75 MB were sent in vain for a snapshot of 23.
- **Cause:** each call had a fixed minute, and one that timed out went on beside its retry. An upload that nobody read kept its thread for ever.
- **Fix:** the limit is on silence, and a transfer that reaches it is ended. S3 calls run on virtual threads, since only those leave a socket when interrupted.
- **Cost:** a large upload that hangs is repeated after 30 seconds, not 15.
- **Test:** `S3StoreTest`.
