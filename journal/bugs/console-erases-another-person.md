# The console erased somebody whom it had not shown

- **Found by** a model using the console in Chromium.
- **How it showed.** While the question was open, repair gave Ann's cookie to Ben. Ben was erased, and Ann stayed. After a merge, "removes 2 identifiers" removed 6.
- **Cause.** The event named only an identifier.
- **Fix.** It names the profile and version that the page showed, also after "Erase them all", and the home refuses it if they have changed.
- **Cost.** A profile that keeps changing must be read again before each attempt. Until an upgrade is finalized, the console compares them itself just before it sends, which misses a change within that request.
- **Test.** `stale.test.ts`, "an erasure spares the person who has got the cookie since" and the next.
