# A writer stayed with a zone that was cut off

- **Found by** a model testing the clients.
- **It showed** as Python's sender giving up after 68 seconds, while two other zones served.
- **Cause:** two nodes that still hear each other answer 200 with `retry`, which blamed no node. Java's writer did the same without routes.
- **Fix:** Python remembers those nodes for the tenant until it gets on, and tries the others first. Java goes on to its next URL.
- **Not enough:** avoiding the node for the usual 5 seconds. An attempt takes 7, so the writer would go back and forth between the two.
- **Cost:** a tenant that is down everywhere makes its writer tour the nodes.
- **Tests:** `test_events_leave_nodes_that_answer_but_cannot_save`, `UnhelpfulAnswersTest.aWriterLeavesANodeThatAnswersButCannotSave`.
