# A new folder hid what an earlier one had

- **Found by** a model testing recovery, in three forms. Each served an erased person.

| `backup set` came | Cause | Fix |
|---|---|---|
| While a shard was stalled, before `accept-loss` | The census read only the present folder | It also reads the one that the shard last wrote to. If the archive lacks that, its tenants are set aside in doubt |
| With a new URL, before `tenant recover` | A recovery reads only the present archive | It names the former ones, and says that erased people may come back |
| After a restore of copies from before `upgrade finalize` | Level 1 has no second census | It is refused until the finalize, if level 2 has archived those tenants there |

- **Cost.** In the first case a tenant may need `--yes` though it has lost nothing.
- **Tests.** `LostShardTest.evenIfTheClusterHasBegunAnotherFolderDuringTheStall`, the one after it,
  `LateArchiveTest.aRecoveryNamesTheArchiveThatTheRestoredClusterHasLeft`, and
  `BackupBeforeFinalizeTest.anArchiveThatBeganLaterIsReadByACensus`.
