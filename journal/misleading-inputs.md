# Inputs that look sound and mislead

## Problem

Thirteen reports against 0.4.0 had one shape: ordinary input gave a wrong result with exit code 0 or `success: true`, or was refused for a reason that was not the cause.
The worst merged two brands' customers, and all the customers of one cashier. Each report was one instance of a kind.

## Where each fix went

The API [may not respell a value](real-values.md), so it only leaves more out, and `import` repairs.

| Kind | Chosen | Rejected |
|---|---|---|
| Another tenant | The node's parser refuses it, which covers the API, the client, JSON Lines and Kafka at once. CSV checks its column, and Kafka its header | A check in each client. Columns such as `store_id` or `brand`, which are as often one tenant's |
| The cashier as login | Two login columns stop the import, and so does a file in which most emails belong to logins with four or more | A better ranking: `user_id` is the person in Segment's tables and the cashier in Shopify's. Stopping at any one login with many emails: a large file always has a test account |
| Rounded IDs | A count over the column's different long IDs | Refusing a row that ends in zeros: one true ID of 18 digits in a thousand does. Testing for an exact double: so are most Snowflake IDs |
| A lost leading zero | Repaired for a valid mobile of nine digits or more, or a fixed line of the region's greatest length | Any valid number: a German local number is often valid in another town |
| Odd dashes in a phone | Repaired by `import`, and listed as invalid by the API | Reading them in the API, where a redelivery would name a new phone |
| `traits.Email` | Read in events dated over 30 days after the tenant's upgrade, and listed in the others | Reading it always, for the same reason. The 24 hours of the first edition: 0.4.0 saved times up to 30 days ahead |
| An unreadable Segment time | Linked as without a time | A looser parser: beside `receivedAt` such an event was saved with time 0, and a real time on its redelivery could outrank a retraction |
| Envelopes | Kafka Connect's is unwrapped, since it has exactly two fields. The node names any other | Unwrapping Debezium's `after`, whose deletes and updates have meanings of their own |

Leaving more out can itself make a redelivery name more. `properties.email` was read unless the sender's address had been linked, so making `deleted@site.invalid` a filler
would have linked the friend. A well-formed address now counts there even if links leave it out.

## What was deleted

The importer left a phone of two logins out of guests' rows, and sent a phone beside a mobile as a second event that waited for the first. The wait made a file's events
depend on the tenant, and the search made them depend on the key and on whether the file was a pipe. Under the fourth edition a phone joins a login and an email only as an introduction, and
repair parts them when a second login comes. So both went, with the reading of phones in unknown regions: seven classes. One thing is given up: a guest's row with a cookie, no email and
a phone of two logins now puts that cookie with the first login, as on every other way in.

The checks that are left share one pass, where each had its own.

## Cost

Both releases ran in turns on shared cores of a busy machine. The imports went to three local nodes.

| | 0.4.0 | Now |
|---|---|---|
| `import`, CSV of 100 rows | 2.3, 2.0 s | 2.0, 2.3 s |
| CSV of a million rows with a login, an email and a phone | 18.7, 15.1 s | 12.7, 13.0 s |
| A million JSON lines | 10.9, 9.6 s | 10.7 s; the other run met full nodes |
| `IntakeBenchmark`, a native event | 327, 319 ns | 322, 326 ns |
| The same, a Segment event | 1,337, 1,376, 1,350 ns | 1,486, 1,514, 1,475 ns |
| The slowest of 15 odd values of 500 bytes | 15 µs | 80 µs |
| Hashing the fillers, once, at a node's first digest | 81 ms | 196 ms |

Trying each unknown Segment field against all the other names first cost 1,778 to 2,331 ns. A table by first byte removed most of that.

Of 77 machine-made variants of a CSV file and a Segment file, none was misread. Thirteen were refused with their line: dates in other forms, comments and code fences, a JSON array, a trailing comma, and empty files.

## Tests that went or changed

| Test | What covers the harm now |
|---|---|
| `SharedPhonesTest`, `PhoneReadingTest`, `ImportTest.unlessTheFileGivesThatPhoneToTwoLogins` | The rules, and `ImportAgainTest.aPhoneOfTwoLoginsJoinsNoGuest` |
| Six tests of office numbers in `ImportTest`, and one table in `CsvRowsTest` | `asksAboutAPhoneBesideAMobile`: nothing is sent until the user decides |
| `ImportTest`'s two expected failures | They are twins. Two tests state the rules, and the remedy |
| `CsvRowsTest.readsOnlyTheBestOfSeveralSystemsLogins…` | It stops, and reads the login that it is given |
| `UnnoticedHubsTest.theHashOfAFillerIsLeftOutOfLinksAtAnyDomain` | A listed filler's hash is left out, and any other is blocked as a hub |
| `SegmentFormatTest.guessesNoOtherTime`; two tests in `SegmentCallsTest` that needed any refusal | Such a time is 0, and those two name another tenant |
| A German mobile without its 0 in `RealFilesTest` | It is repaired, and a new row keeps a fixed line out |
| `KafkaSourceTest.theTopicNamesTheTenantWhateverTheEventSays` | Such a record is refused, and still reaches no other tenant |

## The rules chosen for `import`, as of 0.5.0

### Columns that it asks about

The import sends nothing until you settle these with `--column` or `--ignore`. The message gives the options.

| The header has | The doubt |
|---|---|
| Two names for a login. Or `user_id` or `user_email`, in Shopify's orders or beside a name such as `buyer_id`, `person_id` or `register_id`. Or `user_email` beside another email | One is the cashier's, a referrer's or another system's |
| A phone beside a mobile, as from HubSpot and Salesforce | It may be a whole office's number |
| `received_at` and `name`, but no `context_traits_email` | In Segment's table of screens, `email` and `phone` may be a friend's. In that of identifies they are the person's |
| Two columns of one name | One may be somebody else's |

### What is repaired or refused

| In the file | Result |
|---|---|
| Any letter case in the header, a title or `sep=;` above it, the header repeated | Accepted |
| Empty rows and cells, spaces around cells, any line ending | Accepted |
| `#N/A`, `#REF!` and other formula errors, `\N` | An empty cell |
| A placeholder or invalid value | That cell is ignored and counted; the first 20 are shown |
| `="007"`, `'007`, `'-Nx4`, `48211.0`, full-width digits, quotes, invisible characters, `ObjectId(…)` and the like | The bare value |
| A SHA-256 as databases print it, such as `0x…` or `\x…` | The bare hash |
| `+4401614960123`, `p:+44…`, or a phone with minus signs or full-width brackets | The number |
| A phone that has lost its leading 0, as `7911123456` in `GB` | The number, unless a local one could look the same. This needs a key that may read the tenant's region |
| `mailto:a@x.com`, `Ada <a@x.com>`, `a@x.com, b@x.com` | Each address |
| Another tenant's name under `tenant`, `tenant_id`, `tenant_name` or the like | The row is refused, unless you `--ignore` that column |
| A number rounded to `4.15556E+09`, grouped as `10,045` or made a date such as `1-Mar`; a row of totals | The row is refused |
| A time such as `01/02/2026` or `202602011030`, epoch seconds or a day count | The row is refused |
| Bytes that are not in the encoding, a value under no column name, a line break in a value, fewer cells than the header has names | The row is refused |
| A skipped cell whose lines look like rows, as between two stray quotes | The row is refused, and with it those lines |
| No header, or no column that is known or named | Nothing is imported |
| A header that differs from the first, a quote that never ends, or a row of over a million characters | The import stops there |

### Checks before anything is sent

The file is read once beforehand, and nothing is sent if it shows one of these signs. The error names the column, an example and the remedy.
A pipe is first copied to the temporary directory for that.

| Sign | Rule | If it is a false alarm |
|---|---|---|
| Rounded IDs | Most different numbers of 16 digits or more end in 0, with five zeros in all past the 15th digit, or three and over a tenth of them end in 000. A number of 12 digits or more with only zeros past the sixth counts too. Or all could be rounded, as Python's `1234567890123456768` is, and over a tenth have two emails. It reads 100,000 rows | `--round-ids` |
| Staff as the login | Most emails or phones belong to logins that have three or more, or over a tenth to logins that have over ten. Without logins, the same for emails and their phones. It reads 100,000 rows | `--accept` |
| Several brands | A column such as `brand`, `store_id` or `workspace` names the tenant in some rows only, or most logins that are under two of its values have another email under each | `--ignore` |
| Another system's logins | Of up to 200 logins that the tenant has too, five or more, and over half, have only other emails there. A write key cannot check this | `--new-emails` |
| Models as devices | In a column named just `device`, five people share a value that is under 14 characters long, has a space or lacks a digit. If only cookies tell them apart, a value that is shaped like the column's IDs takes 100 | `--accept` |
| A shared value, such as a country | In a column of your own type, one of the 200,000 most recent values is on the rows of as many people as the next table says | `--accept` |

| The rows with one value have this many different | A type that ends in `id`, `number`, `key`, `hash`, `token`, `_no`, `_ref` or `_card` | Any other |
|---|---|---|
| Logins | 3 | 2 |
| Emails, or phones | 6 | 2 |
| Values of another type with such an ending | 100 | 2 |
| Devices, cookies or other values | 100 | 20 |

Beyond these checks a file is believed, since the same rows can be right or wrong:

- One login is one person, in every file. If two systems number people separately, give the second a type of its own, as in `--column 'Customer ID=shopify_id'`.
- A row with a login and one with an email are joined by their phone, as long as that phone has no other login or email. That is an introduction.
  If the phones are switchboards, `--ignore` them.
