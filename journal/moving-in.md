# Importing another system's profiles, and a faster import

## The problem

A trial of 0.5.1 could not bring a warehouse's table of profile, type and value in: Parquet was refused, and a row had to be a
whole link. `import` also spent 60 times the client CPU of posting the same events, and left its checks out of the time that it printed.

## Reading Parquet

| Library | Why, or why not |
|---|---|
| parquet-java | The reference, but it reads through Hadoop's classes. Not tried |
| DuckDB's JDBC driver | It would have sorted too, but brings a native database for each platform. Not tried |
| **Hardwood 1.0.1** | 660 KB, with no dependency beyond the codecs that Kafka's client already brings. It checks pages' CRCs |

Its source showed three things to mind. Unsigned integers come back signed, a projection takes a name with a dot for a path, and
it logs at `INFO`. A Parquet row becomes the cells that a CSV row would have, so both get the same repairs and checks. Damage
is no `BadFileException`, which would let the rows before it be sent. Delta Lake and Hudi folders are refused, since their files still
have deleted people. An Iceberg folder fails on its metadata files, but its `data` folder alone cannot be told from an export.

## Grouping

- **One sort** serves the groups, the check for shared values and the report: `ExternalSort`, by a 64-bit hash. Groups are sent in that
  order, so the order of the rows changes no result.
- **A star, not one link.** A link has at most 16 identifiers, and n² pairs. A star has one pair and one time for each row.
- **The checks see rows, with the group as an ID.** So a rounded group ID, and two brands that number their profiles alike, are found.
- **The report looks everything up afterwards.** Links' results cannot show that a later group has met this one, and are the same for a
  second import. It cost 13 of 77 seconds for 1.2 million rows.

A folder of three zstd files from DuckDB had 250,000 profiles, with 2,500 double logins, 5,000 second emails and 250 shared emails built in. The
report had exactly 2,500 left out, 5,000 split and 500 that met another. The client used 31 s of CPU.

## Where the CPU went

A million CSV rows of eight columns, with a login, an email, a cookie, a time and often a phone. The machine had more busy threads than cores,
and the nodes shared the client's two, so these are high. The changes were measured together, and each one's share is from the profiles.

| Seconds of CPU | 0.5.1 | Now | Change |
|---|---|---|---|
| Reading times, in both passes | 7.4 | 0.1 | `UsualTimes` in place of `DateTimeFormatter`, which stays for other forms |
| Splitting CSV | 4.6 | 1.9 | FastCSV in place of Commons CSV. Its 4.1 takes an unclosed quote silently, and 4.4 can refuse it |
| The rest of reading | 9.5 | 3 to 4 | A test of the first characters before each pattern |
| Checks | 8.6 | 3.8 | Each type's traits and each identifier's hash are worked out once. Samples are keyed by a number, and settle most rows by one comparison |
| Writing events and reading results | 1.9 | 1.0 | No data binding for plain links and plain results |
| The compiler | 10.9 | about 6 | Less code is hot |
| The collector | 3.2 | 1.3 | |
| **Whole runs** | **50.0, 49.4** | **18.3, 19.0, 19.0** | |

JSON gained less, in one run each: a million native events took 19.4 s in place of 31.3, and 300,000 of Segment's 16.7 in place of 26.2.
Neither has been profiled since.

A hundred rows take 2.8 s, and took 4.2. Ten million rows of another shape (quoted, with semicolons, devices and cards, so that the sort spills) took
123 s in a heap of 512 MB, or 12 µs a row.

**The goal of 10 s was missed on this machine.** What failed:

| Tried | CPU | |
|---|---|---|
| Only the C1 compiler | 32 s against 27 | It has no intrinsics for `indexOf`, and inlines too little |
| The same with the serial collector | 35 s | |
| C2 with less inlining and unrolling | 19.3 s against 18.3 | The compiler fell to 4.2 s, and the rows paid for it |

What stands in the way is fixed cost: 2.8 s to start, and about 5 more in the compiler. An AOT cache with method profiles, as nodes have, is the next
thing to try. Reading the file once and replaying its rows from disk would save about 2.5 s more. It was not built, since every large import would then
need temporary room of about its own size.
