# Spark's LZ4 files gave wrong IDs, or could not be read

**Found by** a model that tested `import` with real writers' files.

**How it showed.** Of 29 customers in three small parts, 27 got a login that was in no row, or none, and two strangers were
merged. The exit code was 0. A file with a dictionary of over 256 KiB ended with "Malformed input at 3".

**Cause.** Hardwood tried each page as a bare LZ4 block first, and some pages in Hadoop's framing pass for one. It also copied a
block whose two sizes were equal, and expected one chunk in a block. Our only LZ4 test file was pyarrow's, whose `lz4` is another codec.

**Fix.** [parquet-java](../parquet-library.md) reads the files, and that page has the cost. The changelog first
advised to revert such an import and repeat it. A model that tried this found every customer split, since a redelivery undoes no retraction.

**Tests.** `ParquetRowsTest.readsSparksLz4` and `readsSparksLz4InSeveralChunks`. The first file was found by writing 1,000 small
parts, of which 0.6.0 misread ten in silence. Two earlier searches, whose parts all had ten customers, found none.
