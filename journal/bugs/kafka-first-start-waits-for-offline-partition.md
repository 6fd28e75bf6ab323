# A first start with `latest` waited for every partition

- **Found by** a model testing the fixes to the connectors.
- **How it showed.** With one partition offline nothing was read, and a restart skipped the 20 events that a healthy one had got meanwhile.
- **Cause.** `FirstStart` stored nothing until it knew every end.
- **Fix.** It stores the known ends at once, and the time for the others. Those begin at their first record with a later timestamp.
- **Cost and limits.** Asking for the offline partition holds up the others for 5 s in every 10. A record that reaches it before it is started, with a timestamp before the first start, counts as backlog. Reading it whole was rejected, since that saves what the operator chose to skip.
- **Test.** `FirstStartTest.anOfflinePartition*`.
