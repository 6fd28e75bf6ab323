# Hubs by rate

## Problem

An identifier with more partners than `max_profile_size` was blocked. One person's login reaches 1,001 cookies in three
years of private browsing, and the block shattered them. A placeholder's login reaches it in days. Their email has the same
partners as their login, so sparing logins alone would not keep them whole.

## Options

Weighed by reasoning; only the last was built.

1. **Count partners in a window of time.** Two numbers on every member, and a backfill in no order of time keeps resetting them.
2. **Store when each identifier was first seen.** Six more bytes for everyone, and one device that thinks it is 1970 hides a placeholder.
3. **Work out an average when the threshold is passed,** from what is stored anyway: the marks of the linked pairs, less
   their oldest tenth, and the seen time.

The third fails if cookies are unlinked at each logout, since the marks then leave the profile. So the small record that
such a member has anyway keeps [a histogram](bugs/one-clock-hides-hub.md) of them.

Ten a day is a judgement, not a measurement: ten times what the person above does, and passed by a placeholder in a shop
with a dozen new visitors a day. A slower one still stops at the size cap.

## Undoing a block

Twenty invented logins get a customer's email blocked, and `unblock` joined nothing. Retrying all its held pairs could give
the email to an invented login, and the attacker chooses the times. So a pair now remembers that a block cut it, and those go
first. Releasing them was the first idea, but a piece may have been claimed by another login meanwhile, and a release would
join the two. They are [retried](bugs/rejoin.md), so the limits still apply.
