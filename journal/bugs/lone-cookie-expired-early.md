# A lone cookie from before an upgrade could expire 30 days early

**Found** by the model that wrote expiry, which noted it in [the journal](../expiry.md).

**Cause.** Before the fourth edition, an unsure link counted as seen 30 days before its time. Only the marks of linked pairs
kept the real time.

**Fix.** In the fifth edition an identifier without links counts as seen 30 days later, but no later than when its tenant
left the third edition.

**Cost.** Such identifiers that a sure link named expire up to 30 days late, and each sweep names them until then.

**Test.** `UnknownHistoryTest.aLoneCookieThatAnUnsureLinkNamedBeforeTheUpgradeDoesNotExpireEarly`.
