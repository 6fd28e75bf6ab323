# A type that nobody had named merged old profiles

- **Found by** a model testing vendors' exports.
- **How it showed.** A customer and a guest shared mParticle's `android_advertising_id`, and became one. Segment's `ios.id` was refused as no type's name.
- **Cause.** Any unknown name became a strong type, and it took 100 groups on one value to stop the import. Vendors' names matched only in one spelling.
- **Fix.** Such a type stops the import once two groups share a value, since the old system did not merge on it. That does not hold for a type that the user names, or that the policy lists as weak or as an alias. Vendors' names match in any case and punctuation, and a dotted one is a `device`, as in live events.
- **Cost.** Those names give other types than in 0.6.0, which the changelog says.
- **Tests.** `GroupedRowsTest.aTypeThatNobodyNamedMustNotLieInTwoGroups` and `aVendorsBrowserOrDeviceIsKnownInAnySpelling`.
