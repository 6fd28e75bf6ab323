# A release from the Path page brought an erased email back

- **Found by** a model using the console in Chromium.
- **How it showed.** The email's owner was erased while the page was open. Release then put it into a stranger's profile. The button that undoes a retraction did the same.
- **Cause.** The release had no time, so it took that of its receipt, which is above the floor.
- **Fix.** It carries the node's time from before the page was read. That also works before an upgrade is finalized, after which the rules refuse such a release themselves.
- **Cost.** A retraction that is newer than the page stands.
- **Test.** `stale.test.ts`, "a release from the Path page brings back nobody who was erased since" and the next.
