# Positions went back when the clocks did between two restores

- **Found by** the developers, who listed it among the limits.
- **Cause.** Without an archive, only the clocks ordered two restores of one backup.
- **Fix.** A machine keeps the last plan's era in a second note in shared memory, and treats it as `--after`. That covers a
  fast clock that is corrected, as long as one node has the same path on a machine that has not rebooted.
- **Rejected, by argument.** Noting the clock itself would send a quick restore hours ahead on a skew of seconds. A random
  offset makes a repeat unlikely, but lets positions go back between restores whose clocks are right.
- **Left.** [New or rebooted machines](../limits-of-a-cold-restore.md), and leaps that tenants made after that plan.
- **Test.** `OpenRecoveryIssuesTest.positionsRiseThoughTheClocksAreSetBackBetweenTwoRestores`.
