# An export that was cut off passed for a whole one

- **Found by** a model testing the Java client.
- **How it showed.** Behind a proxy that speaks HTTP/1.0 to the nodes, `export -o` wrote a tenth of the profiles and exited with 0.
- **Cause.** Only a broken connection told a cut export from a whole one, and in HTTP/1.0 every answer ends by closing. Copying did not look for the error line either.
- **Fix.** The client asks for a last line with the number of profiles, and throws without it. That line is not copied, so files keep their form. The file is synced before it takes its name. Copying reads lines in place of bytes, which costs the client some CPU.
- **Test.** `ExportTest.oneThatEndsEarlyThrowsThoughItsConnectionEndsWell`.
