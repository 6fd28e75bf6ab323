# A second reading of revert

Model-labelled. A model that had not written the end marker or `--senders-paused` tried them on three real nodes at level 3, from commit 8fc1e77e on. No nodes of 0.5.1 were run.

## What broke, and was fixed

| Fault | How it showed | Test |
|---|---|---|
| [Two wrong merges outlived a revert](bugs/revert-frees-an-identifier.md) | In 3,000 scenes against a twin, logins or emails were wrongly together in 19, or 27 under `first`. The same scenes then gave 5 and 13, before the rule for second emails | See there |
| A pair that linked on the range's confirmation between the plan and its first request stayed, and the run reported success | In a story on the rules. By reading, a second run found it, since its unlink is newer than the end. But nothing told the user to run one. The plan now reads on after its withdrawals | `RevertConfirmationsTest.andOneWhoJoinedBetweenThePlanAndItsFirstRequest` |
| Behind a proxy with a small body limit, the client halved a retrial | With a limit of 64 KiB, 901 welds and a rival link after each request, her email went to the rival and the command exited with 0. A request is now halved only between profiles, and one that is still too large waits for the pause | `RevertStoriesTest.norAmongFewerBehindAProxyThatTakesOnlySmallRequests`, `RevertedTenantTest` |
| A run with `--key-id` did not count as finished for one without | After a block, the second run held a right pair. An end is now compared with the keys that sent each pair | `RevertConfirmationsTest.norWithoutTheKeyThatTheFirstRunNamed` |

## What held

- The end counts if its own identifiers are blocked or suppressed. It shows in no export or list of held pairs, and a write key cannot send one.
- After a block, a second run held no right pair if it gave times for positions, added a key or narrowed the range.
- After 3,000 reverted scenes and then 3,000 blocks and unlinks, a second run changed no profile, whole or spread.

## The changed tests

They are as strict as before. The property lost its excuse for confirmations, and the story of thousands of welds demands more. Two halves of the fourth edition now send only their unlinks, as 0.5.0 did, and assert the same. `aNewWeldGoesUnderTheFourthEdition` now upgrades first, which is fair because no cluster serves by that edition. The stories run under `first`, as they did before, so only the properties cover the new default.
