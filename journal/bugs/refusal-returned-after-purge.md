# A redelivery put an erased person's text among the refusals for good

- **Found by** the author of [the purge of refusals](refusals-keep-erased-values.md).
- **It showed** when a flawed event came again after her purge, and stayed listed.
- **Cause:** only a purge emptied the list, and a text that cannot be read calls for none.
- **Fix:** once a tenant has an erasure, each refusal goes after `purge_after_hours`, and at least a minute.
- **Cost:** such a tenant's other refusals go too.
- **Test:** `PurgedToTest.refusalsGoWithThePurge`.
