# A dead letter that outlasted the flush would have ended the Kafka source

- **Found by** a model reading the source. It was shown with a mock producer, and not with a broker.
- **Cause.** After `flush`, every answer that was no success was taken for a failure. Kafka may split a batch, and the answer of one that is still on its way threw `IllegalStateException`.
- **Fix.** Each answer is awaited.
- **Test.** `DeadLettersTest.noOffsetPassesALetterThatIsOnItsWay`.
