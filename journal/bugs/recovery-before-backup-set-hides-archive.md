# A recovery before `backup set` hid the archive

- **Found by** a model testing recovery.
- **How it showed.** The second census found the recovered tenant sound. It served an erased person, and lacked archived links.
- **Cause.** The verdict that says where a tenant went back to is kept under its number, and a recovery gives it another.
- **Fix.** A restored cluster hands that verdict on. `census` does not list it.
- **Test.** `LateArchiveTest.aRecoveryBeforeItIsSetDoesNotHideTheArchive`.
