# The console led an operator to the wrong person, or told a wrong outcome

- **Found by** a model trying the console as a support agent.
- **It showed** in six ways.

  | It did | Cause | Fix |
  |---|---|---|
  | `48211` opened a login, with no word of the alias that had the same value | Three types were tried | All types of the tenant's stats and policy are tried, and the page lists each match |
  | `O’Brien@` suggested `brien@`, another customer | The guess for scripts without spaces began in the middle of a name | It begins only at a name's start, and a curly apostrophe is tried straight |
  | The page said "is erased" after a refused erasure | It said so whatever the answer was | It needs an answer that removed somebody |
  | A release stayed held, with a false reason | It was dated by the pair's mark, which lay before the horizon | The date is raised just past the horizon |
  | A retraction took an alias from its owner | The dialog had one text for all pairs | It says that the alias will leave |
  | The release that undoes a retraction merged two customers | The same | It names the logins and emails of both profiles |

- **Also:** a press of the button before a dialog has shown whom it affects does nothing.
- **Cost:** a search for a value without a type counts the tenant. The page keeps the result twenty times as long as that took, and says so if the count fails.
- **Tests:** `strangers.test.ts`.
