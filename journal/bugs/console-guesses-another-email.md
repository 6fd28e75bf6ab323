# The console blocked Sam when it was given `email:~sam@example.com`

- **Found by** a model using the console in Chromium.
- **How it showed.** Block and Unsuppress acted on `sam@` for an unknown `~sam@`, `_sam@` or `bounce=sam@`. After erasing `_sam@`, the page became Sam's.
- **Cause.** The search strips the markup of pasted text, and preferred any reading that the tenant knew.
- **Fix.** `email:` and one address are taken as typed. A form asks which is meant by other text that could be two. After an erasure the page looks up the exact identifier.
- **Test.** `stale.test.ts`, "a form takes a valid identifier as typed" and the two after it.
