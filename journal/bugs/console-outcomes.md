# Console: actions showed outcomes that were not true, or none

Found by a model testing the console in Chromium.

## How it showed

- A Block that was sent again after a colleague's unblock said "Blocked".
- Past 1,000 blocks, a blocked identifier had no badge and both buttons.
- A retracted cookie was "in a profile of 1" while repair joined it to another customer.
- A released pair was "last seen" at the time of the click.
- A second Escape closed a question during a slow action, and hid its result.
- A revoked key was told that it is safe to send again.

## Cause

Blocks were read from the first page of the list, or not at all. A retraction's outcome was read once, before repair. A release
without `ts` raises the mark to the time of receipt. Chromium lets a page refuse only the first Escape. All errors had one advice.

## Fix

`GET T/held` with `identifier` and `details` answers `blocked`, in any spelling and for an identifier that was never seen. Lists of held
pairs page through the blocks until each pair is explained, which costs a call for each 1,000 blocks. A retraction's outcome names
the nearest members, and is read every second while shown, since no call tells when repair is done. A release carries its pair's mark.
A question stays open while it sends, also across Back. An error about the key advises another key.

## Tests

In `node-tests/src/console/`. `actions.test.ts`, and "an action with a revoked key…" in `access.test.ts`.
