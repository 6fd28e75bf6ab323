# The console misreports a repeated erasure

- **Found by** a model testing the console's fixes.
- **It showed** when an erasure's answer was lost, the person linked again, and the console repeated it. Her own identifier was listed as tied by held pairs. The console also refuses "Erase and suppress" for a profile that somebody else has just erased.
- **Cause.** The console kept both ends of each held pair, and listed those that existed after the repeat.
- **Fix.** It keeps only the ends that were in other profiles.
- **Test.** `stale.test.ts`, "nor does it name her own login".
- **Open:** the refused suppression, whose test is the next one. The refusal is explicit, and no fix was tried.
