# A topic that was made anew was saved out of order

- **Found by** a model reading [the earlier fix](kafka-topic-made-anew.md), as a lead. Another, testing the connectors, showed it on a real broker with a source that was paused.
- **How it showed.** A topic was deleted at offset 10 and made again with 25 records. Records 10 to 24 were saved, and then 0 to 24. An `unblock` among the later ones is a duplicate the second time, so the `block` before it stayed.
- **Cause.** The topic's ID was compared only every 5 seconds, and a consumer goes on from its old position.
- **Fix.** `Positions.confirm` compares the IDs after each poll that has records, before any is passed on. Records whose topic the brokers do not describe are fetched again.
- **Cost.** One more call to a broker for each such poll. Records that were fetched from a topic just before its deletion are dropped with it, since nothing tells them from the new topic's.
- **Test.** `FeedTest.aTopicMadeAnewUnnoticedIsReadFromItsStart` and `recordsWaitUntilTheBrokersSayWhichTopicTheyAreOf`.
