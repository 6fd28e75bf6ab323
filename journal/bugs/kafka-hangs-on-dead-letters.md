# With its dead-letter topic gone, the Kafka source stood still

- **Found by** a model testing the clients and connectors.
- **How it showed.** It saved nothing for any tenant, and did not exit.
- **Cause.** Each send waited a minute for the topic, and failures were looked at only after all had been sent.
- **Fix.** The first failure ends the source.
- **Test.** `DeadLettersTest`.
