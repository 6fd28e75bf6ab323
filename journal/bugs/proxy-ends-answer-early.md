# Behind nginx, a node's death failed a long read

- **Found by** a model testing the clients behind proxies.
- **It showed** as `bad_answer`, with no failover, in the commands and both clients.
- **Cause:** nginx speaks HTTP/1.0 to nodes by default, so a streamed answer has no framing, and half of one was passed on as whole.
- **Fix:** JSON without a length that does not parse counts as no answer, within the attempt.
- **Cost:** the Java client scans answers of over 128 KiB once more.
- **Tests:** `UnhelpfulAnswersTest.anAnswerThatAProxyHasEndedEarlyIsAskedForAgain`, and its namesake in Python.
