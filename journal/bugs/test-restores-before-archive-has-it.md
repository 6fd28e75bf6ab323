# The upgrade test restored a position that was not archived yet

- **Found by** CI. `restore --to` in `RollingUpgradeTest` said that the archive had nothing past an earlier position.
- **Cause,** from reading. The test asked for the newest position as soon as its checker had ended, though the archive may
  be 15 seconds behind. An archive that had stopped is not ruled out.
- **Fix.** The test waits those 15 seconds, and then demands the same.
