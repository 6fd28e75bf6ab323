# `import` refuses a file in which one device has had five cookies (open)

- **Found by** a model testing the ways in. It came with [the check for models](bug-import-device-model.md): 0.3.0 imports the file rightly.
- **How it showed.** In `cookie,device`, with true IDs of 12 characters, one of 200 visitors had five cookies. The import sent nothing, ended with code 1 and offered `--accept`. With four cookies it passed.
- **Cause.** For a column named just `device`, `SharedValues.note` counts a cookie like a login.
- **No fix was tried,** for lack of time. A higher threshold would let more files of models merge strangers.
- **Test.** `SharedValuesTest.passesADeviceThatHasHadFiveCookies` is expected to fail.
