# A refused link of aliases noted its time

- **Found by** a model reviewing aliases.
- **It showed** only in the code. A link of an erased alias alone, from a clock over 30 days fast, would keep a later link with that very time out.
- **Cause:** `Barring.screen` noted the time before it asked whether the link could count.
- **Fix:** it notes no time for a link of only aliases.
- **Cost:** none.
- **Tests:** `AliasesTest.norDoesOneFromAVeryFastClock`.
