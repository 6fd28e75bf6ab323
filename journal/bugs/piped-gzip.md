# Damaged gzip from a pipe linked strangers before its checksum was reached

- **Found by** the manual, which admitted it.
- **How it showed.** With a named pipe, garbled rows were sent, and the import failed only afterwards.
- **Cause.** Only a regular file was read twice.
- **Fix.** A pipe is copied to a temporary file and checked like any other, which takes that much disk and delays the first row. Rows that `zcat` has unpacked carry no checksum, so nothing can be done for those.
- **Test.** `ImportTest.sendsNothingOfDamagedGzipFromANamedPipe`.
