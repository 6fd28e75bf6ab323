# `import` took a column of devices' models for their IDs

- **Found by** a model testing the clients. Release 0.3.0 has it too.
- **How it showed.** A `device` column with `desktop`, `mobile` and four more such values put 394 of 600 visitors into 5 profiles, with exit code 0.
- **Cause.** `device` is a well-known name, and only columns of custom types were checked for shared values.
- **Fix.** That check also runs on a column named just `device`, for values that do not look like IDs. Five people with one stop the import. Dropping the name from the well-known ones would have lost true IDs with exit code 0.
- **Cost.** Such a file is read twice, and a shared tablet with a short name needs `--accept`. A file so small that no model has five people still passes.
- **Tests.** `SharedValuesTest.aColumnNamedJustDeviceMayHoldModels` and `ImportTest.sendsNothingOfAFileWhoseDevicesAreModels`.
