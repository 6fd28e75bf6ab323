# Console: Rejoin all undid retractions, and claimed links that it had not made

Found by a model testing the console in Chromium.

## How it showed

It linked a pair that was retracted meanwhile, and pairs that another identifier's block had cut. It said "Linked 1 of 1" for
`cookie:"abc"`, which stayed alone, and "Linked 0 of 0" after a new block. A link without a time came back dated 1970.

## Cause

It sent confirmed links one millisecond above the mark, chose pairs without asking whose block held them, and counted statuses.
A link leaves out a quoted value, and is then `applied`.

## Fix

Like the command line, it sends only `retry`, for the pairs marked `by_last_block`. It counts the pairs that the graph has
linked afterwards, and sends nothing while the identifier is blocked.

## Tests

In `node-tests/src/console/`. `actions.test.ts`: those named "Rejoin all…", and "a link without a date…". The one about a second attempt passed before too:
it keeps the count from going back to statuses, where a repeated `retry` is a `duplicate` whatever became of its pair.
