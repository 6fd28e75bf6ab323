# One large refused record stopped the Kafka source at every start

- **Found by** the manual, which admitted it, and reproduced by a model testing the admitted faults.
- **How it showed.** A refused record just under the brokers' limit ended the source, for all its tenants, each time it started.
- **Cause.** The dead letter has five more headers than its record, and so passed the limit.
- **Fix.** A letter that is too large is halved until it fits, and marked with `idgraph.cut`. Its other headers say where the whole record is.
- **Test.** `KafkaSourceTest.aRefusedRecordTooLargeForItsDeadLetterIsCutAndTheSourceGoesOn`.
