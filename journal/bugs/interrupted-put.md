# An interrupted `put` could undo a later one

- **Found by** a model testing the clients and connectors.
- **How it showed.** A delayed `put` whose thread was interrupted arrived after the next one had been acknowledged, and replaced its policy.
- **Cause.** The interrupt also ended the wait for the attempt to expire.
- **Fix.** The client remembers the expiry, and its next administrative call waits for it, for 8 seconds at most. Another client, or a command that is run again after Ctrl-C, cannot know of it.
- **Test.** `InterruptedCallTest`.
