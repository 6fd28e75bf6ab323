# A revoked key went on working in calls that it had open

- **Found by** a model testing the guards.
- **It showed** as a long poll that gave a later customer's email, and held-back bodies that blocked an identifier and made a new admin key.
- **Cause:** the key was checked only at the request's head.
- **Fix:** it is checked again after the body, before the answer of any read that waited, and for each page of an export.
- **Cost:** one more look into the node's table of keys for each request.
- **Test:** `OpenCallsTest`, `LongAnswersTest.aPollWhoseKeyIsRevokedWhileItWaitsGetsNoChange`.
