# Console: typed text was taken for the wrong identifier

Found by a model testing the console in Chromium.

## How it showed

- Blocking `mailto:spam@example.com` or `Tel: (415) 555-2672` blocked a new type, and the email and phone went on linking.
- A stored email was not found after `Customer: `, in curly quotes, or with combining marks in its domain.
- A value with a zero-width non-joiner opened the profile of the value without it.
- A space after a filter's text hid every link.

## Cause

The Block form sent its text as it was. The search took any label for a type, had too narrow a pattern for emails, and dropped
invisible characters first. The two filters were written separately.

## Fix

The form uses the search's readings, and refuses text that has none or several. A word, a colon and a space are a label for an email,
unless the word is `login`, `device` or `cookie`. The text as typed is tried first. Both lists share one filter.

## Tests

In `node-tests/src/console/`. `actions.test.ts`: "the Block form…". `console.test.ts`: "the search box finds an email…", "a value is looked up as it was typed…" and
"the filter on links…".
