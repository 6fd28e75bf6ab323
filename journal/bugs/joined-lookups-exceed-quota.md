# The Java client joined lookups into requests that the quota could never take

- **Found by** a model testing the clients.
- **It showed** under a quota of 20 lookups a second. Of 800 single lookups, at most 262 were answered.
- **Cause:** up to 1,000 share a request, more than 12.5 seconds' worth is always refused, and the retries were joined again.
- **Fix:** after that refusal, they go ten at a time, which any quota takes.
- **Tried first:** halving the request. No lookup was then too many, but only 380 were answered within their minute, probably since a large request needs a full bucket and any small one takes from it.
- **Cost:** more requests for such a tenant. The client knows the refusal by its message.
- **Test:** `UnhelpfulAnswersTest.lookupsThatAreTooManyForTheQuotaAreSentApart`.
