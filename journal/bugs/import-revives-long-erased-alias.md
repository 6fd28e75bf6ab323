# With expiry, `import --alias` brings back an old ID that was erased long ago

This is open. Release 0.6.0 has it too, and for an erasure of any age.

- **Found by** a model testing [the fix for cut-overs](import-cut-over-revives-erased.md).
- **How it shows.** A visitor with only a cookie is erased, and the cookie is later seen again. Once the cookie's horizon has passed the erasure, a cut-over attaches her old ID to it.
- **Cause.** The alias's link has the earliest time that the horizon lets pass, and that is now above the alias's floor.
- **Tried on paper.** An earlier time loses the anchor, and so every new alias of such a visitor. A lookup does not tell an erased alias from a new one. The rules could leave an erased alias out of an `unsure` link, but must then remember that link's time, or its redelivery would act once the alias has returned. That change was not built.
- **Test.** `MoveInTest.anAliasThatWasErasedBeforeItsAnchorsHorizonStaysErased`, which is expected to fail.
