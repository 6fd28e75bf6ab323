# A `receivedAt` in seconds got a Segment event refused

- **Found by** a model reading the code, as a lead.
- **How it showed.** An event with a sound `timestamp` and `"receivedAt": 1800000060` was refused as `future_ts`. With only an `originalTimestamp` it was saved without a time.
- **Cause.** The receipt was read as milliseconds, in 1970, and the event's own time is judged against it.
- **Fix.** Such a receipt is read as seconds, unless the event's own time is in seconds too. Multiplying is not enough: a time that the vendor filled in or shifted is recognised by comparing it with the receipt, so those comparisons allow for the lost fraction.
- **A bug of that fix,** found by a model testing it: 0.3.0 had saved such an event without a time, so after the upgrade its redelivery could outrank an unlink, if the device's clock was fast. Such a link is now `unsure` if its time is after the receipt. Marking them all made a customer of such a source look like a hub, as a second model found, since an `unsure` link counts as 30 days older.
- **Cost.** A link that is dated after such a receipt never brings back a retracted pair. A caller's time within a second of the receipt is taken for the vendor's, and does not count.
- **Test.** `SegmentFormatTest.understandsATimeOfReceiptInSeconds`.
