# A `receivedAt` in seconds got a Segment event refused

- **Found by** a model reading the code, as a lead.
- **How it showed.** An event with a sound `timestamp` and `"receivedAt": 1800000060` was refused as `future_ts`. With only an `originalTimestamp` it was saved without a time.
- **Cause.** The receipt was read as milliseconds, in 1970, and the event's own time is judged against it.
- **Fix.** Such a receipt is read as seconds, unless the event's own time is in seconds too. Multiplying is not enough: a time that the vendor filled in or shifted is recognised by comparing it with the receipt, so those comparisons allow for the lost fraction.
- **Cost.** A caller's time within a second of such a receipt is taken for the vendor's, and does not count.
- **Test.** `SegmentFormatTest.understandsATimeOfReceiptInSeconds`.
