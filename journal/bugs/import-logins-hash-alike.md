# `import` took two logins for one, and joined a guest to the first

- **Found by** a model testing the clients.
- **How it showed.** The logins 2226 and 2227 and a guest had one phone. The guest joined 2226, with exit code 0. A file of 150,000 such households had 6 wrong merges.
- **Cause.** `PhoneSightings` kept 16 bits of a login's hash, so one pair in 65,536 looked like one login.
- **Fix.** It maps each phone to 64 bits of its login's hash, or to a mark for several. A hashed phone has 64 bits too, where it had 48.
- **Cost.** The search for shared phones keeps 128 MiB for 4 million different phones, where it kept 32.
- **Test.** Those logins in `SharedPhonesTest.leavesAPhoneOfTwoLoginsOutOfTheRowsThatHaveNone`.
