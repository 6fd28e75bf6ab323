# `subject` listed a pair twice, or not at all

- **Found by** a model checking records of requests.
- **It showed** while that pair was unlinked and linked every few milliseconds.
- **Cause:** the walk for retracted pairs came after the rest of the answer.
- **Fix:** the person is read again after the walk, and that read is the answer. If she has changed, the walk is repeated once, and the answer then says `truncated`.
- **Cost:** a second read, and up to two more seconds.
- **Not noticed:** a retracted pair within one profile that links and is retracted again during one walk.
- **Test:** `SubjectCallsTest`.
