# A `PUT` that was held up briefly undid a later one

- **Found by** a model recording requests under faults.
- **It showed** with a delay of 50 to 250 ms, in 16 of 16 tenants. A limit of five logins replaced the later one of 1, and two logins merged.
- **Cause:** no call under 250 ms old was refused for its date, so that differing clocks would cause no errors.
- **Fix:** only calls without `sent_at` are spared, since a `sent_at` is the cluster's own time.
  That makes races between administrators end in a refusal more often, and a refused policy was sent again between nodes until its 7 seconds were over. From level 4 the home answers `SUPERSEDED`, and the call gets its 503 at once, with the cause.
- **Cost:** of two dated changes that race, the one that was sent first may get 503. The clients send it again.
- **Tests:** `LatePolicyTest.butOneThatItsClientHasDatedHoweverYoung`, `itsSenderHearsWhyAtOnce`.
