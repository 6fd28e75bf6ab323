# A trial of expiry on real nodes (model-labelled)

Three nodes with `--memory 1g --events-kept 200000` shared eight cores. One whole and one spread tenant took about 38,000 new cookies a second between them, each of about 190 bytes and due after 3 seconds.
A fifth came with one of 20,000 logins. This is one run, and the tables' limit was 537 MB.

| Seconds | Cookies sent | Identifiers held | One node's tables, MB | Its directory, MiB |
|---|---|---|---|---|
| 40 | 1,510,000 | 507,000 | 152 | 1,286 |
| 80 | 3,008,000 | 781,000 | 235 | 1,037 |
| 120 | 4,540,000 | 912,000 | 279 | 1,966 |
| 160 | 6,049,000 | 1,072,000 | 329 | 1,497 |

No request was refused, and each 10 seconds' p99 to acknowledge was between 67 and 198 ms. The tables stayed near 300 bytes for each identifier held, so removals do free memory.
After the first 40 seconds the directory swung between 1,000 and 2,300 MiB. The number of identifiers rose ever more slowly, but had not levelled off after about 3.5 times what the nodes can hold.
The cause was not looked into. The rate was above the 25,000 removals a second of one node's sweeps, and which nodes led the two homes was not noted.

## Erasure and deletion under faults

One run at `cd04e259`, on three nodes upgraded from 0.4.0, beside field traffic. A whole and a spread tenant each had 300 people and a profile of 3,001 erased, while their events were sent again, one node was paused and another killed.

| Trial | Result |
|---|---|
| 7,425 answered lookups of erased identifiers | All 404 |
| Exports and later pages of `log` | No erased value, and all 300 other people in each export |
| A tenant deleted while a node was down, and its name used again | Its key got 401 and its data 404, on every node |
| A restore of the whole tenant from the archive | Nobody came back, even with redelivery |
| Cold copies from before the erasures, with `mark-restored` and `tenant recover` | 503 until recovered, and then nobody came back. Nor did the deleted tenant |
| A lone snapshot from before the erasures | Everybody came back, and the command said to send the erasures again |
| A search of the nodes' files | **Not conclusive.** It found values, but one tenant's purge had not ended, and both had been sent the same values again |

The Java client, the console and the archive's purge were not tried, and the tests that changed with erasure were not read.

## Open

The HTTP call erases a profile with several logins without asking, though the command refuses it. An erasure cannot be undone, so the call should refuse too.
The check belongs in the rules, since the profile can change between the command's lookup and its erasure.
It also ignores unknown fields, so `"scopes": "identifier"` erases the whole profile, and `"supress": true` suppresses nothing.

Both are settled [in the erasure's decisions](erasure.md#decisions): the rules have the check, for erasures that ask for it, and unknown fields are refused.
The number of identifiers kept rising because of the sweeps' [fixed pace](sweeps.md#keeping-up).
