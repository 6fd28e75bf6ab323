# The Java writers refused an event for bytes that a node does not read

- **Found by** a model testing the clients.
- **How it showed.** A Latin-1 byte in an unread value, or half an escaped emoji in an unread key, made a Kafka record a dead letter. The API saved the same event.
- **Cause.** The [lenient parser](jsonl-unread-fields.md) still decoded UTF-8.
- **Fix.** An event that fails is parsed again with such bytes replaced, which checks only its structure. The node judges the fields that it reads. A source that takes the tenant from a field does the same. What replaces a character is never ASCII, so it cannot spell another tenant.
- **Test.** `EventWriterTest.leavesItToTheNodeWhetherAFieldsBytesMatter` and `TenantSourceTest`.
