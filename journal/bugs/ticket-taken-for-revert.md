# An operator's ID was taken for a revert's

- **Found by** a model following leads.
- **It showed** with an `unlink` whose ID was `revert-4711`. It detached no alias, and a later revert released its pair, which merged a stranger again.
- **Cause:** the form of a revert's ID was one that a person would choose.
- **Fix:** an ID counts only with the revert's own words, and the command adds `-idgraph` where it has none. Earlier editions pass over that word. A bare ID counts only if it names the very position of a pair that the plan retracts, so an interrupted run of 0.6.0 can be finished.
- **Not chosen:** a wholly new form, or refusing the old one. The commands of 0.6.0 must go on working, and a retry that lost its words would link the pair that it was meant to doubt. So `revert-new-7` is still the system's.
- **Still open:** a `block`, `retry`, `erase` or `unsuppress` whose ID begins with `auto-` acts as usual, but is left out of the usage. That count is replicated, so the fix needs a level.
- **Tests:** `RevertRetriesTest.aTicketThatIsNumberedLikeARevertIsAnOperators`.
