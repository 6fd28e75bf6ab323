# A nested field's name shifted a Parquet file's columns

`import` asks the Parquet library for the columns that it needs by name, and reads them by their order. The library gives a
name to the first field that has it at any depth. So in a file with a structure `traits {user_id}` before the columns
`anonymous_id` and `user_id`, it delivered `traits` and `anonymous_id`. If the structure had values, the import ended with
"cannot read … as Parquet". If it was null, **each cookie was saved as a login**, two people on one browser met, and the exit
code was 0. Warehouses' event tables often have such structures. No release had this.

A name that any other field shares now has the whole file decoded, as a name with a dot already did. The library has no
projection by index. `ParquetRowsTest` has such a file, and failed without the change.

The error now also gives the library's reason, since a missing codec, a bad checksum and a cut file all read alike.
