# A block from the command line that had failed could undo a newer unblock

- **Found by** a model reading [the console's fix](console-late-action.md).
- **Cause.** The Java client passed `sent_at` on everything but events. A block takes effect whatever its time, and `Event.block` and the like have none.
- **Fix.** `Tenant.send` with anything but links, and events posted with `Tenant.call`, as the commands do, pass it and wait out an attempt that got no answer.
- **Cost.** One more round trip for each, and 8 seconds after such an attempt.
- **Left as it was:** writers, `send-across` and bodies of over 64 KiB. The 7 seconds include the upload, so on a slow line those would never be saved.
- **Test.** `IdgraphClientTest.soDoesADecisionButNotALinkOrALongUpload`.
