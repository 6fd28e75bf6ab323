# A detached alias came back without a newer link

- **Found by** a model testing the rules, and one testing this fix.
- **It showed** in three ways: by a redelivered confirmed link, by repair after any split of the profile, and by a redelivery after the ranking had changed and the first anchor had gone.
- **Cause:** a confirmation that an alias's pair had not stored passed for news. Repair retried an old `alias_taken` pair. And the alias was left out only with today's anchor.
- **Fix:** a confirmation means nothing to an alias's standing pair. Repair retries such a pair only if a block held it. A redelivery keeps its anchor, and loses its aliases with any identifier that another policy could have ranked first.
- **Cost:** an alias that was held for the size of a profile waits for a newer link. A late link loses its alias if a type of the tenant's own in it has expired, though it also names an email.
- **Tests:** the last tables of `aliases.txt`.
