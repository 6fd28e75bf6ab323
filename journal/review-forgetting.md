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

## Not tried

Erasure, purges and deletion have not been tried on real nodes under kills, pauses or restores in this review. Nor did it read the tests that changed with them.

## Open

The HTTP call erases a profile with several logins without asking, though the command refuses it. An erasure cannot be undone, so the call should refuse too.
The check belongs in the rules, since the profile can change between the command's lookup and its erasure.
