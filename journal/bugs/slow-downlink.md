# On a slow link `log` and `changes` never got their first page

- **Found by** a model testing the clients and connectors.
- **How it showed.** At 100 KiB a second both fetched one page again for a minute, and failed with no line printed.
- **Cause.** An attempt had 10 seconds for its whole answer, whatever the size. The [upload](slow-uplink-never-imports.md) had the same mistake.
- **Fix.** An answer earns a second for each 32 KiB that has come, until it falls silent for the client's `timeout`. A page of history may also outlast `retryFor`, since its reader can go no further without it. Other calls keep that limit.
- **Rejected.** Smaller pages after a timeout: one change can be megabytes.
- **Cost.** A node that stops in the middle of a large answer is left up to one `timeout` after its last byte, not after the request. Answers under 32 KiB are not watched.
- **Test.** `SlowAnswerTest`.
