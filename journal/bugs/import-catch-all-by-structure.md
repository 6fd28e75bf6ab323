# `import --group-by` merged catch-alls, and whole countries

- **Found by** a model reviewing the release.
- **How it showed.** `CUST-UNKNOWN` and `NA-0` were linked among 80 groups. Grouped by country, 200 visitors became four profiles. Two logins that were rounded alike counted as one.
- **Cause.** A group was judged by its own name and the policy's limits, and never against the table's other groups. Refused logins were counted by their text.
- **Fix.** `GroupSurvey` reads all groups once. It refuses one whose name has a rare form, if the group is larger than nine in ten or lacks the number that all others have. It refuses one without a login that is ten times as large as the rest. It stops the import if most identifiers lie in groups that cannot be one person. No word was added. Each damaged login counts by itself.
- **Cost.** One more pass over the sorted rows. One rounded login that is repeated in a group now refuses that group.
- **A first version** refused 40 of 5,000 IDs like Stripe's, as a model that tested it found. Some random names have few digits and capitals by chance, and each was a rare form. A name as long as many random ones is now one of them (`soAreRandomLettersThatLookLikeAWord`).
- **Rejected.** Size against a percentile alone refuses the heavy users of any real table. A finer column inside the groups is no sign either, since Segment's `segment_id` lies so within `canonical_segment_id`.
- **Left.** A catch-all with an ordinary name and size is the same bytes as a person.
- **Tests.** `GroupedRowsTest.aGroupThatStandsOutFromTheTableIsNotLinked`, `aColumnWhoseGroupsAreCrowdsIsQuestioned`, `aLongTailOfSizesIsOrdinary` and `linksEachGroupThroughItsStrongest`.
