# `import` stopped at the byte-order mark of a file that was joined on

- **Found by** a model testing the clients and connectors.
- **How it showed.** `cat a.csv b.csv` of files with marks and quoted cells ended with "this header differs from the first". In JSON Lines the first line of each later file was refused.
- **Cause.** The mark was dropped from a cell only after parsing, and the parser had taken the quotes behind it for text.
- **Fix.** `TextFile` drops a mark at the start of any line. It costs one comparison a character.
- **Test.** `CsvRowsTest.readsJoinedFilesThatEachHaveAByteOrderMarkAndQuotes` and `JsonLinesTest.dropsTheByteOrderMarkOfAFileThatWasJoinedOn`.
