# Dead letters stalled at a topic with a small size limit

- **Found by** a model testing the fixes to the connectors.
- **How it showed.** With three brokers and `max.message.bytes=4000`, the producer kept retrying `OUT_OF_ORDER_SEQUENCE_NUMBER`, and no offset moved, in four runs of seven.
- **Cause.** Probably a second batch overtook a first that was too large, and was being split. This was not traced.
- **Fix.** The source's producer has one request in flight. Three runs of three then passed.
- **Cost.** Each batch of letters waits for the one before it. Not measured.
- **Test.** None yet. The stall has not shown with a single broker.
