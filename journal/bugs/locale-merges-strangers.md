# With a locale that is not installed, the command line merged strangers

- **Found by** a model testing the clients and connectors.
- **How it showed.** Two logins in Chinese were both stored as six U+FFFD, and an unlink of `josé` did nothing.
- **Cause.** The launcher knew the plain C locale only by its name, and nothing refused a garbled argument.
- **Fix.** The launcher goes by the locale's encoding, and an argument with U+FFFD is refused. Such an identifier that is stored already can be retracted over HTTP.
- **Test.** `EnvironmentTest.anArgumentThatTheLocaleGarbledIsRefused`. The launcher's half was checked with the finder's script.
