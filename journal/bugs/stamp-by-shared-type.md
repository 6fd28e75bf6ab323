# A link was stamped for a type that people share

- **Found by** a model reviewing 0.6.0's rules.
- **It showed** when `household` was in `weak_types`, and Bob's link named it before his email. It got the ID of Ann, who had the household.
- **Cause:** the gateway ranked identifiers by itself, and knew nothing of the policy but its aliases.
- **Fix:** stamps use the shared `Ranking`, at every level. An email now comes before a type of the tenant's own, whichever is named first. Before level 4 it costs a question to the home for more of the links that have such a type.
- **Tests:** `StampsTest.theStrongestIsChosenByThePolicyAndNamedAsItWasSpelled`, which took over the cases of `StrongestTest`, and `OvertakenLookupTest.aTypeThatPeopleShareIsNotTheStrongest`.
