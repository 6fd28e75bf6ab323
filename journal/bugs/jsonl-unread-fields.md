# `import` and the Kafka source refused events that a node saves

- **Found by** a model testing the ways in, and as `kafka-segment-nan` by a model testing the clients and connectors.
- **How it showed.** `NaN`, deep nesting or U+FFFD in a field that nobody reads got an event refused.
- **Cause.** The client and the Kafka source each had a strict parser, and the import could not tell U+FFFD from bytes that it had failed to decode.
- **Fix.** One lenient parser serves all three. If a node then finds none of a request's events readable, each is refused and the writer goes on. U+FFFD is refused only in a field that may be an identifier.
- **Test.** `MultiTenantWriterTest.anEventIsNotRefusedForWhatANodeDoesNotRead`, and `JsonLinesTest`.
