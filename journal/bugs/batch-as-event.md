# A whole Segment batch in place of an event lost its events

- **Found by** a model testing the clients and connectors.
- **How it showed.** `import --format segment` of a line `{"batch":[...],"context":{...}}` saved the context's device alone, with exit code 0.
- **Cause.** Unknown fields of an event are skipped, and the envelope's context was enough for a link. Kafka, `events?format=segment` and `/v1/track` share the parser.
- **Fix.** An event with a `batch` array is refused as `batch_as_event`. Unpacking it was rejected: each line or record has one result.
- **Cost.** An event with an array of its own named `batch`, outside `properties` and `context`, is refused too. Segment's specification has no such field.
- **Test.** `SegmentFormatTest.aWholeBatchInPlaceOfAnEventIsRefused`.
