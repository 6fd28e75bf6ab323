# A failed export's last line was no JSON

- **Found by** a model that checked a record of clients' requests under faults.
- **It showed** when the source died in the middle of a large profile.
- **Cause:** the error was appended to the open line.
- **Fix:** a streamed answer's error starts a line of its own. The broken line stays broken, since closing it would pass off part of a profile as the whole. `end=true` adds a last line to a whole export, for readers behind a proxy that hides a broken connection.
- **Test:** `StrainedClusterTest.anExportThatFailsWithinAProfileEndsWithALineOfItsOwn`, `LongAnswersTest.anExportEndsWithItsCountIfAsked`.
