# `tenant recover` asked for a policy that it could not send

- **Found by** a model reading the fix for a lost home's policy.
- **It showed** as a 409 that asked for the field `policy`, which only the HTTP call had.
- **Cause:** the command and the Java client sent only `discard`.
- **Fix:** the command takes the options of `tenant create`, and the client a map of fields. The message names both ways.
- **Test:** `EverydayCommandsTest.recoverSendsAPolicy`.
