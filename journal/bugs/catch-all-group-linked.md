# `import --group-by` linked a catch-all group

- **Found by** a model's review of moving in.
- **It showed** as strangers' cookies in one person's profile. An old system puts what it could not match into one group, such as `UNMATCHED`. If that had no two logins,
  the import linked every cookie to its lowest email.
- **Cause:** a group was judged only by its logins, and the rest was left to the rules. They hold a second email, but cannot know that the cookies beside it are not the first one's.
- **Fix:** a group is refused whole, and reported as `left_out`, if it has more of any type than `limits` allows, has more identifiers than `max_profile_size`, or is named like a catch-all.
  An address and its hash count once. The name matters because a small export's catch-all may be within every limit.
- **The names.** `CatchAllNames` has English words and sentinels such as `-2`. Since no list is complete, it also takes any name without a digit that has a character which
  none of the table's numbered IDs has, given at least 100 of those and at most 10 such words.
- **Numbered catch-alls.** [A second reading](../review-0.6.0-stamping-and-stats.md) found `unmatched_2026` and `UNKNOWN-1` still linked, since any digit made a name an ID. A name that begins with such a word
  and a separator is now refused too, if the table has at most 10 of them. With more, each is taken for one orphan's ID.
- **A third reading** left `anonymous_0` and `1970-01-01` linked. The cause was that names with and without a digit had different lists and rules. Now both have the same two:
  a name is one of the words, alone or with a suffix that at most 10 names of the table give that word; or it has rare characters, which at most 10 names and a hundredth of the numbered IDs have.
  A numbered name needs two of those, since one comes by chance. A day is never an ID. So a lone `anon-17`, which a test had demanded to be an ID, is now refused, and eleven such names are IDs.
  A test with 600 tables of random IDs then refused `xxx_Wlg_yl5F`, so only a number may follow a word of three letters.
- **True IDs were refused.** [The release's review](../review-0.6.0-release.md) found that the rare characters also condemned a small second kind of ID: 5 UUIDs among counters, 40 emails among UUIDs,
  or `DE-89` among `US-` numbers. The message's remedy, a prefix, left those characters as rare as before. Such a name is now believed if it is an email, two letters and a number,
  or changes four times between letters, digits and capitals. The message says to import the groups by themselves, where they are no longer rare. A UUID of one repeated digit is now a sentinel.
- **Rejected:** any name without a digit would refuse one in 2,500 hexadecimal IDs of eight characters, and all user names. Adding the words to the cluster's fillers would change what links keep, which needs an edition.
  Refusing every group with two emails would lose those of honest people, which the report lists as `split`.
- **Left:** a catch-all with an ordinary ID and within all limits looks like a person, and is believed. So are more than ten that share a word, which look like visitors' IDs.
- **Tests:** `GroupedRowsTest.aGroupBeyondALimitIsNotLinked`, `aCatchAllIsNotLinkedHoweverSmall`, `anyWordAmongNumberedGroupsIsACatchAll`, `aFewNumberedCatchAllsAreNotLinkedButManySuchNamesAreIds`, `aDayIsACatchAll`, `soIsANumberedNameThatIsSpelledUnlikeTheOthers`, `noRandomIdIsTakenForACatchAll`, `aLoneIdOfAnotherKindIsNoCatchAll`, `soIsAUuidOfOneDigit`, and `MoveInTest.groupsThatCannotBeOnePersonAreLeftOut`.
