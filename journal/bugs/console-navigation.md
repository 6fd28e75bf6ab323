# Console: the tenant picker went stale, and a link's Path missed the link

Found by a model testing the console in Chromium.

## How it showed

After a reload in an outage the picker stayed disabled, and Refresh never showed a new tenant. A row's Path could show a chain
without that row's link.

## Cause

Tenants were listed once, at sign-in. Path asked for the shortest chain to one end of the link, which need not use it.

## Fix

Each page lists the tenants again, and keeps trying in an outage. That is one more call a page, for keys for every tenant. A row's Path
goes to the nearer end and then over the link.

## Tests

In `node-tests/src/console/`. `access.test.ts`: "the list of tenants…" and "Refresh lists…". `console.test.ts`: "a link's Path…".
