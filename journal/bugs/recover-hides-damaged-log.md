# A census and a recovery passed over damaged log objects

- **Found by** a model testing recovery.
- **How it showed.** One bit of the newest log object was damaged. After a cold restore the tenant served without 100
  links, and nothing said so.
- **Cause.** The census skipped objects that it could not read, and a recovery plan counted as whole whatever flaw ended
  its log.
- **Fix.** Nothing says whose records such an object held, so the census sets aside each tenant whose newest snapshot
  does not cover it. The verdict keeps that doubt in its cause, so no format changed. A recovery needs `--yes` unless
  the archive has settled the doubt by then.
- **Cost.** One damaged object can set many idle tenants aside.
- **Test.** `ColdRestoreTest.aDamagedLogObjectIsNamedAndNeedsConsent` and `damageThatASnapshotCoversNeedsNone`.
