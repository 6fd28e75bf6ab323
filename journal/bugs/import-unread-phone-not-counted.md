# `import` missed a phone of two logins if one had it as an office's number

- **Found by** a model testing the clients with random small files.
- **How it showed.** Ann had a number in `mobile`, and Bob, who had no email, had it in `phone`. A guest with that number joined Ann, with exit code 0.
- **Cause.** Bob's number is left out of his link, and the search for shared phones looked only at links.
- **Fix.** It looks at what a row leaves out too.
- **Test.** A row of `SharedPhonesTest.leavesAPhoneOfTwoLoginsOutOfTheRowsThatHaveNone`.
