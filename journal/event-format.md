# Room in the event format

## Problem

An event's header was one byte, with six of eight ops taken and no bit free. Confirmation needs a flag now. Expiry and
erasure need three more ops, three more flags, and sweeps of many identifiers. History needs the time of receipt and the
sender's key. Meanwhile the usual batch has shrunk to two or three events of one tenant, so fixed bytes count.

## Options

Sizes are worked out for a link of about 45 bytes.

| Option | Usual link | Old logs |
|---|---|---|
| A new version, with a header of two bytes | +1 byte | A second reader, or a conversion of each logged batch and history block |
| Op code 6 for "confirmed link" | +0 | Unchanged, but only one code is left for all the rest |
| **Op code 7 announces a long header** | +0; +2 with a flag | Unchanged: they are valid batches of the new format |

The long header has 16 ops, 8 flags and the number of identifiers as a varint. The reader takes at most 16 identifiers and
refuses unknown ops and flags, so an event of a later release is never misread. `expire` can put its type where the ID goes.

## The time of receipt and the key

We first meant to put them in each batch: about 14 bytes. But one request of 2,500 events has some 700 batches, all with
the same two values, so that would add about 9% to the log. They belong once in the entry that carries the request. Where a
batch must travel alone with them, as into history, the top byte of its header is free to announce them: a request has at
most 10,000 events, and the count needs only three bytes. Nothing writes them yet.

`received` is written from now on, although only expiry will use it, because it cannot be worked out afterwards.
