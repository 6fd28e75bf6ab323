# A cut-over import revived the erased, and undid retractions

- **Found by** a model testing the rules and erasure.
- **How it showed.** Ann was erased, and a stranger's cookie unlinked from Bob. Both cookies were then seen alone. The next `import --group-by` brought Ann's login back and merged the stranger again, with exit code 0.
- **Cause.** Each pair of a group's star had the time of one member's sighting, which passed the floor and the mark. A star also pairs members that the tenant never saw together, and so went around a retraction.
- **Fix.** `GroupLinks` dates no pair later than it must, and `Partings` keeps profiles apart that have a retraction between them. [The design](../import-invents-no-sighting.md) has the options.
- **Cost.** One more event for each group with times, and a lookup of every row if the tenant is not empty, so a cut-over takes about a third longer. The search for retractions is a new call, `POST T/retractions`.
- **Tests.** `MoveInTest.aCutOverUndoesNoErasureRetractionOrHold`, and `GroupedRowsTest.noPairGoesAroundARetraction`. `eachLinkHasTheTimeOfItsRow` demanded the invented times, and became `aNewMemberComesAtTheTimeOfItsRowOnceTheAnchorIsKnownToStand`.
