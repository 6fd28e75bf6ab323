# `subject` called an identifier unknown before it had finished looking

- **Found by** a model testing the new list of retracted pairs.
- **It showed** in a tenant with 300,000 retractions: half of the identifiers that had only a retraction got 404.
- **Cause:** the answer did not ask whether the search had run out of time.
- **Fix:** such a search gives 200 with empty lists and `truncated`.
- **Cost:** in such a tenant, so does an identifier that really is unknown.
- **Test:** `SubjectCallsTest`.
