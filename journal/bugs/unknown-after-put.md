# A tenant was unknown after its `PUT` had been answered

- **Found by** a model that checked a record of clients' requests under faults.
- **It showed** behind a slow link, with events arriving as the tenant was made. They were refused for good.
- **Cause:** a question for the spelling waited for an earlier one, and took over its failure.
- **Fix:** it asks again, whatever came of the earlier one.
- **Test:** `TimeLimitTest.aQuestionForTheSpellingDoesNotInheritTheFailureOfAnEarlierOne`.
