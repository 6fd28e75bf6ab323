# `import` overlooked hashes and counted fillers when it compared logins

- **Found by** a model testing the fixes of `import`.
- **How it showed.** A second system's logins passed [the check](import-believes-its-columns.md) if either side had only `email_sha256`, and strangers were merged. Honest files were refused if most rows had `noemail@shop.com`, or an address that the tenant knew by its hash.
- **Cause.** `LoginSample` compared the texts of type `email`, and did not ask whether a link would leave a value out.
- **Fix.** It compares hashes on both sides, and drops what links leave out.
- **Cost.** A file whose hashes are of other spellings of the tenant's addresses needs `--new-emails`.
- **Test.** `ImportTest.comparesAnAddressWithItsHash` and `aFillerIsNotAnotherEmail`.
