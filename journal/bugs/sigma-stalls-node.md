# Capital sigmas in an email stalled a node

- **Found by** a model testing the fixes to the HTTP layer. Earlier releases have it too.
- **It showed** when one request of 1 MB held the parser for over 25 s, and bodies of 12 KB held the protocol thread until other tenants got 503.
- **Cause:** to choose a sigma's small form, the JDK finds the word's ends afresh at each character. It also copies its whole result for each letter that becomes two, such as a dotted I or a sharp s. A Segment external ID's type and a Segment time had no bound on their length at all.
- **Fix:** `LowerCase` finds the words once, and serves emails, the filler check, external types and a policy's types. Times are put in upper case a character at a time.
- **Wrong guess:** that one pass over the words gives what the JDK's look-ups give. They also see an end after most surrogate pairs. Stored emails are spelt that way, so `LowerCase` does too. It agreed with the JDK on 6 million random texts.
- **Test:** `NormaliserTest.capitalSigmasCostNoMoreThanSomeTimesOtherCapitals`, `LowerCaseTest`, `SegmentFormatTest.lettersWhoseCaseIsSlowToChangeDoNotStallTheParser`.
