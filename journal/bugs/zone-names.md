# Letters such as IST were read as another zone

- **Found by** a model testing the ways in.
- **How it showed.** Rows were dated hours too late, and undid retractions. An hour without AM or PM was dropped.
- **Cause.** Java guesses a region from the letters, and resolves no time from half of one.
- **Fix.** Both are refused. Reading them rightly would give a row another time than 0.3.0 gave it. Files with `EST` or `CET` must be given offsets, or `--time-zone` and the letters as a literal.
- **Test.** `CsvRowsTest.guessesNeitherAZoneFromLettersNorAHalfOfTheDay`.
