# An export waited for ever for a node that had fallen silent

- **Found by** a model testing the Java client.
- **How it showed.** With its node paused, `export -o` had not ended after 157 seconds.
- **Cause.** The limit on a request ended with the headers of a streamed answer.
- **Fix.** `StreamedBody` gives each read a minute.
- **Test.** `ExportTest.aNodeThatFallsSilentEndsIt`.
