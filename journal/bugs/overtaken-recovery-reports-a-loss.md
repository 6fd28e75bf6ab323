# A repeated recovery reported a loss after an exact one

- **Found by** drill 9900029.
- **How it showed.** `tenant recover` said that the home was lost and asked for `--yes`, just after the tenant had come back
  whole. No data was harmed.
- **Cause.** A second run was under way when the first freed the old records, and took that for their loss.
- **Fix.** A run that fails once its tenant has been replaced says so instead.
- **Test.** `SpreadRecoveryTest.aRunThatAnotherLeadersHasOvertakenReportsNoLoss`.
