# A fast clock kept an erased person from returning

- **Found by** a model testing the rules on real nodes.
- **It showed** when one event from a device 20 days fast came before her erasure, or during her suppression. Her new links were dropped for 20 days.
- **Cause:** a floor covered all times up to the highest that she was seen at.
- **Fix:** a floor can have a gap before the span that a fast clock used. See [the design](../lookalike-events.md#a-fast-clock-before-an-erasure).
- **Cost:** a record at the home for each identifier with a link that is over a minute ahead, until that time has passed.
- **Test:** `LookalikeEventsTest`, with 500 seeds of mixed clocks.
