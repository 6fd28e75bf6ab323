# Python's overlapping lookups went back

- **Found by** a model testing the clients.
- **It showed** with two threads on one client, which returned the versions 2, 3 and 2.
- **Cause:** an answer was returned even if a newer one had been returned while it was under way.
- **Fix:** a plain lookup that was overtaken is made again with `at_least`, as in Java.
- **Still open:** in both clients, batches and lookups with members are not repeated. On a busy tenant, quick lookups of other threads would overtake a slow one every time.
  Such reads overlap in time, and so are still linearizable.
- **Tests:** `test_a_lookup_that_was_overtaken_is_made_again`.
