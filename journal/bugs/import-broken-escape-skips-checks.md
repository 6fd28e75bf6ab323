# `import` neither repaired nor checked a JSON line with a broken escape

- **Found by** a model testing the clients. No release had it.
- **How it showed.** With `"note":"C:\users\ann"` in their lines, two strangers whose logins had been garbled alike were merged, an `unlink` missed the repaired spelling of its link, and `login:'007` stayed apart from `login:007`. The exit code was 0.
- **Cause.** The writers began to accept such lines, as a node does. `JsonEvents` still could not parse them, and passed them on for the writer to refuse.
- **Fix.** It parses a copy in which the backslash of each broken escape is masked, so all values keep their places. A value that has a broken escape itself is not repaired, since that would turn `"%22corp\ann%22"`, which a node refuses, into `corpann`.
- **Cost.** One more pass over lines that contain `\u`.
- **Test.** `JsonLinesTest.aBrokenEscapeKeepsOnlyItsOwnValueFromRepair` and `aBrokenEscapeHidesNoGarbledIdentifier`.
