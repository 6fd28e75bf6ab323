# `import` ran out of heap on a Segment export

- **Found by** a model testing the fixes to the connectors.
- **How it showed.** 480,000 events of 60,000 people needed over 512 MB.
- **Cause.** `originalTimestamp` contains "origin", so it counted as a brand, and `Brands` kept eight events of each login.
- **Fix.** "Original" names no brand.
- **Cost and limits.** Another field with a brand's word in its name and a new value in each event would cost as much.
- **Test.** `SameVerdictTest.segmentsOriginalTimeIsNotKeptAsABrand`.
