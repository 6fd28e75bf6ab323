# A restore with `--yes` brought erased people back

- **Found by** a model testing erasures on real nodes.
- **It showed** when a finalized cluster was lost within seconds of erasures, so that its archive had them in the log but not yet in the removals. `restore --yes` or `tenant recover --yes` in a cluster at the
  level before served those people. Level 3 would have repeated it.
- **Cause:** only the later edition's rules know whom those erasures took, and a cluster at the earlier level must not run them.
- **The kind** was wider: one consent covered every loss. An operator who added `--yes` for a gap in the log also accepted, perhaps unseen, a damaged object of removals, a live source that did not answer, and
  a former archive that had not been read.

| Option | Verdict |
|---|---|
| Run the erasures on the earlier state | They can take a stranger, or act though they were refused |
| A warning in the refusal before `--yes`, as in 0.5.1 | It still leaks |
| Refuse all of these for good | One damaged object would make a tenant impossible to restore |
| A consent of its own, `--accept-lost-erasures` | **Chosen,** where the erasures are truly gone. Across levels they are not, so nothing but `upgrade finalize` gets past that |

An earlier note feared that refusing would close the way back to the older release for any tenant that erases often. It does so only if the source was lost within seconds of an erasure, since the removals
catch up that quickly.

`tenant recover` does not build the tenant's last state, so it compares the position of the later log's last erasure with how far the removals reach. If a later snapshot lies past a gap in that log, it assumes an erasure there.

Erasures in events that never reached the archive, or that lie behind a gap with no snapshot after it, are lost like those events. Nothing that is left shows them.

**Tests:** `BackupBeforeFinalizeTest.noConsentRestoresItWithoutErasuresThatOnlyTheLaterLevelHas` and `norRecoversIt`, `HarmedArchiveTest.lostRemovalsStopARestoreUntilTheOperatorAcceptsThat`, and `FormerRemovalsTest`.
