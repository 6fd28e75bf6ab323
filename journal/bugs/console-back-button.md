# Console: Back showed what a signed-out key had seen

Found by a model testing the console in Chromium.

## How it showed

After a sign-out, Back could restore an admin's page with its key still in memory, and its actions worked. With another
tenant's key, Back showed the first tenant's name and identifiers.

## Cause

The browser's back/forward cache keeps a whole page, scripts included, and a sign-out only cleared `sessionStorage`.
Pages also drew their address's arguments before any call had checked the key.

## Fix

A page empties itself when it is hidden, and loads again if it comes from the cache. Only a typed key is stored, so an
attempt that is under way cannot undo a sign-out. A tenant's key replaces another tenant's address by its own Overview.
The cost is a reload on Back from another site. The browser's own list of visited addresses still holds them.

## Tests

In `node-tests/src/console/`. `access.test.ts`: "Back does not bring…" and "an address from another tenant…". Playwright turns the cache off by default,
which is why no test had seen this. It is on for all of them.
