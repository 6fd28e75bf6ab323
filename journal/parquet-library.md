# The library that reads Parquet

Hardwood 1.0.1 [garbled Spark's LZ4](bugs/parquet-lz4-garbles-ids.md).

| Option | Why, or why not |
|---|---|
| A later Hardwood | Its source has the fix, but the newest release, 1.1.0, is a week older than that |
| Hardwood with another LZ4 library | Its codecs are chosen in a private field of an internal class |
| Refusing LZ4 | It is one of Spark's documented options |
| parquet-java with Hadoop's codecs | Hadoop's client is two large jars. By its source it would fail on fastparquet's `lz4`, which is a bare block, and which 0.6.0 read. Not tried |
| **parquet-java 1.18.2, with a table of codecs** | It is Spark's own reader. Its classes name Hadoop's, so two of Hadoop's jars come along, without their dependencies. aircompressor reads Hadoop's framing |

The two forms of `LZ4` need no trial and error, since their first four bits differ. 1.19.0 was only partly on Maven Central's mirror.

## Comparison

Each file had 64-bit and 32-bit integers, text with and without a dictionary, a column of nulls and times, with a tenth of the
values null. All but fastparquet's had wide decimals too. The large ones had 100,000 rows. Every value was compared with what pyarrow read.

| Writer | Codecs | Files or folders | 0.6.0 was right | Now right |
|---|---|---|---|---|
| Spark 4.1.2, both versions of pages, and up to 300 small parts | none, snappy, gzip, zstd, lz4, lz4_raw | 18 | 15 | 18 |
| pandas 3.0 through pyarrow, both versions | none, snappy, gzip, zstd, lz4, brotli | 24 | 20 | 24 |
| pandas through fastparquet | those, and lz4_raw | 14 | 12 | 14 |
| DuckDB, both versions | as pyarrow | 24 | 20 | 24 |

pyarrow cannot read Spark's two large LZ4 files either, so those were compared with the table that Spark was given.

## Cost

The libraries of a checkout's build grew from 73 to 89 MB. A row group's needed columns are now on the heap, still compressed,
where they were mapped. Reading 100,000 rows into links took 280 and 236 ms, against 235 and 267 ms before, in one run each.
A pipe is no longer limited to 2 GB.
