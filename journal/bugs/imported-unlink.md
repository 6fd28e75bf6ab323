# An imported unlink missed the value that the import had stored

- **Found by** a model testing the ways in.
- **How it showed.** An unlink of `phone:'+1415…` was refused, and one of `login:48211,0` did nothing.
- **Cause.** The damaged spelling was kept even if it was invalid, and a quick look at each line decided whether to repair it, with a different idea of damage.
- **Fix.** The damaged spelling is kept only if the tenant could have stored it, and every line is parsed. That costs the import some CPU.
- **Test.** `JsonLinesTest`, and `ImportTest.anUnlinkReachesThePhoneThatItsLinkStored`.
