# Links went undated after one refusal

- **Found by** a model testing the clients.
- **It showed** behind a proxy that answered one `GET /v1/key` with 429, and then held the link. It was saved 10 seconds later, after its call had failed.
- **Cause:** both clients took every error that blames no node for a proxy that lets only events through.
- **Fix:** only a 403, or another server's lasting refusal, counts as that. Any other error fails the attempt.
- **Tests:** `ExpiringCallsTest.linksWaitForTheTimeIfItIsRefusedOnce`, `test_links_wait_for_the_time_if_it_is_refused_once`.
