# An `identify` with only a new phone was held

**Found** by a model testing Segment's partial updates.

**Cause.** `SegmentFormat` confirmed an `identify` only if it had exactly one email.

**Fix.** One with no email and exactly one phone is confirmed too, unless it inherits an email from its batch.

**Cost.** A redelivery must not confirm what 0.5.0 did not, and that release took times up to 30 days ahead. So on an
upgraded tenant this holds only for events dated over 30 days after its upgrade. Until then a later day's link confirms.

**Test.** `IdentifyPhoneTest`.
