# Some writes get around a node's credit

- **Open.** No fix has been tried, since losses and wrong answers came first.
- **Found by** a model reading the code, and one that repeated it on real nodes.
- **It showed** in overload. A small body that only mentions `"unlink"` went first, a chunked body was read without credit, and slow followers slowed neither `POST T/events` nor a tenant that was alone in their queue.
- **Cause,** as read: a write has several ways in, and each rule reached only some.
- **Proposed:** one way to write, with urgency granted after parsing.
- **Test:** `WriteAdmissionTest.aLinkThatOnlyMentionsARetractionWaitsItsTurn` and `aChunkedBodyIsNotAskedForWithoutCredit`, which are expected to fail. The slow followers have none yet.
