# `import` refused ordinary files

- **Found by** a model testing the fixes to the connectors.
- **How it showed.** Users with many orders or sessions seemed staff. Orders in two stores, or six second emails from another `source`, seemed several businesses. A whole last row with the shortest ID and no line break seemed cut.
- **Cause.** Each value of a custom type counted as a person, and clashes were measured against the smaller side under every name.
- **Fix.** Types that are named like orders, sessions or clicks count as no people. Under names such as `source` or `country`, clashes must reach a tenth of the larger side.
- **Cost and limits.** A smaller second system under such a name passes, as in 0.5.0. Orders under an unknown name and that last row are still refused: the same bytes can merge strangers, which is worse.
- **Test.** `SameVerdictTest`. Its `ordersUnderAnUnknownNameAreNoPeople` and `CsvRowsTest.readsAWholeLastRowWithTheShortestLoginAndNoLineBreak` are expected to fail.
