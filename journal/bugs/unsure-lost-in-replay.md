# A log that was imported into a new tenant undid a retraction

- **Found by** a model testing the ways in.
- **How it showed.** A link that the log shows as `unsure` was `stale` in its own tenant, and linked the retracted pair in the copy.
- **Cause.** The log printed the flag, but the events call did not read it.
- **Fix.** It does.
- **Test.** `SegmentCallsTest.anUnsureLinkThatIsCopiedFromALogStaysUnsure`.
