# From request bytes to packed events

## Problem

The target is 500,000 events per server CPU-second, which leaves 2 µs for all that happens to an event on three
replicas. Parsing is paid once an event, so it had to stay well under 1 µs. It also has to keep two promises: one bad
event must not sink its batch, and two different identifiers must never be taken for one.

## Parsing: Jackson, or a scanner of our own

Jackson's streaming parser was measured first. Only pulling tokens out of 162-byte events, with nothing normalised or
packed, took about 280 ns an event. It also hands over UTF-16, which would have to be turned back into UTF-8, and a
syntax or encoding error ends the parse of a whole array. A full intake on Jackson was not built.

`JsonScanner` leaves strings where they lie in the body. Invalid UTF-8 is then a flaw of one identifier. The price is
about 340 lines to own. A seeded fuzzer holds it against Jackson: both must accept the same texts and unescape them
alike. It found one difference, a lone surrogate in a field's name, which the grammar allows and Jackson refuses. Jackson
reads every other body, and writes every answer but the plain result of an event.

`IntakeBenchmark`, best round, on one thread of a 32-core AMD EPYC that was overloaded with other work:

| Input | Bytes an event | Whole intake | Jackson's tokens alone |
|---|---|---|---|
| Native | 162 | 410 to 430 ns | 260 to 430 ns |
| Segment batch | 424 | 1,200 ns | 600 to 630 ns |
| Native, with a US national phone | 106 | 350 ns | |
| The same digits as a British number | 106 | 8,200 ns | |

The profile of the native case is flat: no method has a tenth of it. Copying a growing batch was the largest item, and
sizing the batch from the body made no difference that this machine could show.

A Segment batch is scanned twice, because its key and its shared context may come after the events. Per byte it costs
about a tenth more than native input, so the second scan stayed.

## Phones

The first run of the benchmark did not finish its phone case in time. libphonenumber takes about 8 µs a number. Ten
digits among plain punctuation in the US or Canada now skip it, and a test checks on 20,000 random spellings that the
shortcut agrees with the library. Other regions have prefix rules that were not worth copying, and remain slow.

## Broken lines

Finding each line's end before parsing it would cost a pass over every body, and would reject an event that is spread
over several lines. Resuming at the next line after an error can scan the same bytes many times. So the first pass
ignores lines. Only after a syntax error is the body read again, line by line. No body is scanned more than twice.

## Packing

A UUID takes 16 bytes, hex and phones half their length, and the 40 characters of most emails and user names two thirds.
The events above pack from 162 bytes to 54. Each alphabet is in byte order, so values of like encoding and length sort
without being unpacked.

## Small requests

With wrk on 256 connections to a tenant's leader, on the same overloaded machine, after warming up:

| Request | A second | HTTP threads, user + kernel | Protocol thread |
|---|---|---|---|
| One lookup | 59,000 | 11 + 12 µs | 6 µs |
| One event | 37,000 | 13 + 13 µs | 10 µs |

Calls cross to the protocol thread, and back, in one hand-off for each turn of the sending thread. Deadlines are checked
by one sweep a second instead of a timer for each request. Half of what is left is the kernel's. In a short profile of
the rest, hashing the key stood out at about 9%, so a connection now remembers its last key's hash. Serving HTTP on the
protocol thread itself was not tried: a large body would hold up Raft's heartbeats. A request costs as much as parsing 50
events, so senders should batch.

## Input as people save it

63 variants of two sample bodies were sent, among them Markdown fences, comments, trailing commas, and the op
in other letter case or with spaces. None was misread in silence. Each gave the same log, a refused event with a
reason, or a 400. An empty body gives an empty list of results.
