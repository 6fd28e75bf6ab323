# Values, files and times from the real world

## Problem

Release 0.2.0 merged strangers on ordinary input, with exit code 0 or `success: true`: a Salesforce export through its
`AccountId`, `(not set)` as a login, a phone without its area code. It also let a resent RudderStack event undo an unlink.
The obvious repair, to normalise more, breaks the promise that a redelivery changes nothing: an event sent before the
upgrade would name a new identifier after it, and get round its retraction.

## Two lists instead of a longer one

| Option | Why not, or why |
|---|---|
| Lengthen the list of placeholders | A stored `login:(not set)` could then not be looked up, unlinked or blocked, just when its owner needs that |
| Respell values in the API | The redelivery above |
| Keep the normaliser as it is, and screen its output for links only | Chosen. Reads pay nothing, and the screen can grow in any release |

The price is that `"abc"` and `mailto:a@x.com` are left out, with a reason, where they could have been read. `import`
repairs them, since someone who imports a file sees its report.

An address and its hash should be judged alike. That holds only for a finite list, and `noemail@` at any domain is not
one. A wrong merge is the worse error, so the plain address is matched by kind and its hash only at about 40 domains.

### Cost

The screen's patterns run only on odd values. One pass sums a table of byte classes, and a mask of word lengths for each
first letter clears most names. A fuzz test holds that pass against the patterns. It found three differences, one of them
a real false match: `System.Admin@…` taken for a .NET type's name.

The first version made the whole native intake 10 to 20% slower. A shortcut for lower-case UUIDs, which packing has
already proved clean, and skipping the domain of an address in the lower-case alphabet, won that back for the normaliser.
Best of 1,200 rounds, four pairs of runs, on a busy 32-core machine:

| For the 2.5 identifiers of an event | 0.2.0 | Now, with the screen |
|---|---|---|
| ns | 86, 92, 90, 87 | 82, 91, 87, 86 |

The whole native intake, timed in turns in one process, still came out 3 to 15% slower than 0.2.0's. That holds the
parser's other changes and much noise, and was not traced further.

Its first patterns also took quadratic time on odd values: 4 ms for 512 bytes of `%2525…`, or a minute for one legal
request. With bounded layers and `indexOf` in place of `.*`, the worst of eleven such values takes 48 µs.

A national phone without its trunk prefix costs a second call of libphonenumber, 17 to 22 µs in all against 7 to 9.
That is the usual spelling in India and Brazil. A typed prefix, a country code and North America skip it.

### Phones

libphonenumber calls a number possible if any number of the region has its length, so a local number passes in most
regions. Its stricter test, validity, was not enough either: a German local number is often valid in another town. Its
matcher's `VALID` leniency also asks for the trunk prefix wherever people write one, and that is what the screen uses.

The library's tables decide which identifier a spelling names. A checksum over about 29,000 random spellings in all regions now
pins them. Version 8.13.30 fails it, converting 11,523 where 9.0.43 converts 11,527.

## Import: known columns instead of a guess

0.2.0 read every column as a type, and read the file twice to guess which columns strangers shared. The guess had ten
thresholds, and passed `AccountId` on three colleagues. Reading only known or named columns needs no guess, no second
reading and no copy of standard input. It is a break for files with custom columns, which now need `--column`. In 0.4.0 the guess [came back](bugs/import-believes-its-columns.md) for those.

`customer_id` is a login, so that two accounts with one email are held apart. The risk is a second system's numbers in
another file. The import says what it read as what, and within one file takes one login column only. `timestamp` is not
read as the time, since a row with time 0 can never undo a retraction and an export's own time could.

The command's own CPU time for 300,000 rows rose from 8.1–9.8 s to 9.2–13.1 s for CSV, and from 8.0–9.3 s to 8.9–9.9 s
for JSON Lines, with the repairs and the client's new writer together. A pattern to find the JSON lines that need repair
had made that 11.7–12.8 s, and gave way to a loop.

Of 88 machine-made variants of a CSV file and a Segment file, one was misread in silence: a row of totals became
`login:Total`. It is now refused. The vendors' exports in the tests are imitations with their column names, not real files.

## Which time of a Segment event

RudderStack's server (`enhanceWithTimeFields`) fills a missing `originalTimestamp` and `sentAt` with the time of receipt,
keeps a caller's `timestamp`, and otherwise derives one. So no single field is the same on every delivery. Each is now
tested for having come from the server's clock, by equality with `receivedAt` or with the formula.

An event without a time of its own cannot be told from its redelivery.

| Option | Why not, or why |
|---|---|
| The time of receipt | A retry undoes an unlink |
| Remember every `messageId` | Memory for each event, for ever |
| Refuse it | Segment advises leaving the time out, and its SDKs never look at the answer: all links would be lost |
| Time 0, and report it as refused only when it meets a retraction | Chosen. Links in epoch seconds get the same |

The corrected `timestamp` of a device whose clock is years ahead was the first idea for such events. It moves with each
retry when `sentAt` does not, so they count as having no time. One gap is left: with a fixed `sentAt`, a clock about 24
hours fast can fall on both sides of that line in two deliveries.

## Kafka for all tenants

Waiting for each poll's results lets one unavailable tenant stop all the others. So the source waits two seconds, keeps
what is unanswered in a backlog, and commits each partition up to its first such record. It pauses those partitions only
when the backlog reaches 32 MiB.

Kafka's `auto.offset.reset=earliest` passes over deleted records with a line at level INFO. The source runs with `none`,
catches the exception, says which offsets were lost and seeks by itself.
