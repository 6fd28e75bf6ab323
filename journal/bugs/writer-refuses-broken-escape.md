# The Java client's writers refused an event for a broken escape that nobody reads

- **Found by** a model comparing the client with the API.
- **It showed** as `malformed_json` for an event with a field such as `"path": "C:\users"`, which a node skips. The Kafka source and `import` use these writers.
- **Cause:** the writers' check was as lenient as a node with every unknown escape but `\u` without four hex digits.
- **Fix:** the check passes over that too. In a field that is read, the node still refuses the event.
- **Not changed:** a writer refuses an event that begins with a byte-order mark. A node takes one only before a whole body, and the Kafka source and `import` remove theirs.
- **Test:** `EventWriterTest.leavesItToTheNodeWhetherAFieldsBytesMatter`.
