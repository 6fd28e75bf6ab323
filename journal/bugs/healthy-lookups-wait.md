# A healthy tenant's lookups waited behind an unavailable one's

- **Found by** a model testing the Java client.
- **How it showed.** After a hiccup of 0.1 seconds, some lookups took 12.
- **Cause.** Every lookup that was late once shared two requests with those that wait for 7 seconds.
- **Fix.** That shared lane waits half a second, and a tenant that needs more gets a lane of its own. In an outage a client so opens up to two connections a node for each tenant that is affected.
- **Rejected.** A lane for each tenant from the first late answer would open hundreds of connections at every garbage collection.
- **Test.** `LookupTest.aTenantThatWasLateOnceDoesNotWaitBehindOneThatIsUnavailable`.
