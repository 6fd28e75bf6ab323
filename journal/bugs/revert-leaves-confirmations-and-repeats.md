# Two open faults of `revert`

- **Found by** a model testing it on real nodes. No fix was built for either.
- **Confirmations stay.** A deploy confirmed eight held invitations, of which a limit held four. The revert retracted the other four, and those then joined. The effective log does not list a pair that stays held and gains a confirmation. Release 0.5.0 has it too.
- **A second run can split.** `Welds` replays today's links, so after somebody's unlink a right pair looks as if it had needed the wrong one. It is judged anew, and may stay held. A second run that merged strangers went with [revert's retries](revert-freed-a-gift.md).
- **Tests:** `RevertRetriesTest.friendsWhomOnlyALimitHeldStayOut` and the next, expected to fail.
