# After a salvage, a link undid a retraction that was dated below it

- **Found by** a model testing the salvage on real nodes.
- **How it showed.** A link at 100 was retracted at 99. After a salvage the same link joined 74 of 200 pairs again.
- **Cause.** The pair's record was lost, and an end's profile was newer than both events. So the link was left out, and the unlink gave the pair only its own time.
- **Fix.** Such a pair is retracted as of when that end was last seen, which is no earlier than the link.
- **Cost.** That can be later than the true mark. A link dated in between then needs a `release`, and a later hold of that pair that only the log has comes back as retracted.
- **Test.** `SalvagedOutcomesTest.anUnlinkDatedBelowItsLinkStillOutlastsIt`.
