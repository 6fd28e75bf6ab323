# A recovery repeated an erasure on a stranger

- **Found by** a model testing erasures on real nodes. No release has it: it came with the repeating of a fork's erasures.
- **It showed** when Ada was erased by her phone between a cold restore and `backup set`, and the archive had given that phone to Bob. `tenant recover` erased Bob's whole profile. And an erasure from the console,
  which names a profile's version, left what only the archive had of her.
- **Cause:** `ForkedErasures` never asked whether the two histories' profiles were one person. It trusted a plain erasure too far, and one with a version too little.
- **Fix:** the floors say whom each erasure took (`ErasedPeople`). The archived profile is hers if it has one of her logins or emails, has all that she had, or has no login or email. Otherwise only her members
  go. One with a version now takes her whole profile too, unless that may be several people.
- **Cost:** one read of the stand-in for each erased identifier that is no login or email.
- **Left:** an email that has changed hands, or a phone that the copies did not know, leads to its archived owner, as it would after the recovery. What only the archive has of her stays if her phone has gone to
  another there, or leads to a profile that is too large to list. It also stays in a copy that `restore --as` makes before `backup set`, which gets only floors.
- **Tests:** `ForkedErasuresTest.oneSparesAStrangerWhoHasHerPhoneInTheArchive` and the two after it. `oneByAPhoneThatHasChangedHandsStillTakesAllOfHer` is expected to fail.
