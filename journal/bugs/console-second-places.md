# Console: faults that were fixed in one place and stayed in another

A model testing 0.4.0 in Chromium listed eleven faults. Most had since been fixed where they were reported. Reading the
console for other places that do the same job found these.

| Fault | Where it stayed | Fix |
|---|---|---|
| A failed write does not say that it may have been saved | Deleting a tenant, and the error `set_aside` | All writes share one method and one notice |
| Pasted text is not read as the search box reads it | The Unsuppress form sent `mailto:…` as a type of its own, and reported success. Filters kept an email's markup, and so did a block of an unseen email | One form for both actions, and one list of readings |
| A blocked identifier that was never seen is "No such identifier" | Any spelling but `type:value` | Each reading is checked for a block |
| A filter over part of a list claims that nothing matches | Held links | It says that more is unread |
| The last "Show more" drops the focus | A list with no matching row | The list takes the focus |
| An error is a regular expression | Text with a colon and no email | The server's message is in words, for every client |
| Refusals does not say that it is kept in memory | A list with rows | It always says so |

## A held pair inside one profile

After a release, another held pair between the same two profiles still gave the reason that had kept them apart.

| Option | Verdict |
|---|---|
| Hide the pair | It is still stored and counted, and repair may try it after a split, so an operator must be able to retract it |
| Retry it after a release | Retracting the released pair would no longer undo the merge |
| Look up every pair that is read | 4,000 lookups against the tenant's quota for one page |
| Look up the pairs that are shown, and mark those in one profile | Chosen. One call of at most 200 lookups for each 100 rows |

## Left as it is

A block of a misspelt type warns afterwards that the identifier was never seen. It cannot say that the tenant has no such type,
since types are not declared.

## Tests

`testing/node-tests/src/console/pages.test.ts`. No older test changed.
