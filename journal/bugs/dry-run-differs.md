# `import --dry-run` judged rows otherwise than the import

- **Found by** a model testing the ways in.
- **How it showed.** It passed rows with no time or ID, and refused a Segment event that is saved.
- **Cause.** It had checks of its own, for identifiers only.
- **Fix.** It runs the node's parser.
- **Test.** `ImportTest.aDryRunRefusesWhatTheImportWould`.
