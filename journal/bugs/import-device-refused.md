# `import` refused a file in which one device had had five cookies

- **Found by** a model testing the ways in. It came with [the check for models](import-device-model.md): 0.3.0 imports the file rightly.
- **How it showed.** In `cookie,device`, with true IDs of 12 characters, one of 200 visitors had five cookies. The import sent nothing, ended with code 1 and offered `--accept`. With four cookies it passed.
- **Cause.** For a column named just `device`, a cookie counted like a login. But five cookies can be one person's.
- **Fix.** A value that looks like an ID may have 99 cookies, as in any column of IDs. It does if it is 12 or more hex digits, or if it has a digit and is one of 100 or more values of its length, of whose cookies at most a tenth are in groups of five or more (`ShortDeviceIds`).
- **Rejected:** a higher threshold for every value, which would let more files of models merge strangers.
- **Cost.** A model's name with a digit passes if it lies among IDs of its very length, and is rare. A file of under 100 devices is still refused if their IDs are short and not hex, since it looks just like one of models.
- **Test.** `SharedValuesTest.passesADeviceThatHasHadFiveCookies`, and the three after it.
