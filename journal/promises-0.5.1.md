# Checks of the promises before 0.5.1

## An independent record

A model that had written none of the code recorded clients' requests under faults at 649c00bc, and judged them with its
own checker. Model-labelled: 85 promises held, 86 held as far as they were checked, 7 were broken and 100 were not
checked. No acknowledged write was lost, and no revoked key or deleted tenant came back.

It found three bugs: a redelivery that merged after an erased login's return, an old quota after its `PUT`, and a
restore that took an earlier deletion for a new one. It did not check upgrades, cold restores, `accept-loss`, `tenant
recover`, S3, failing disks, overload, the console, or most of `import`'s checks.

## The record after the last fix

The last change to the product is 1eac9f28. Other models that had written no code ran one load and checker at 6b5c7538,
and again at ebb8a2e2, which has that change. Each run has kills, pauses, cuts, old and empty disks, wrong clocks, a
rolling upgrade from real 0.5.0 nodes, and three disasters.

| Commit | Acknowledged events | Lookups | Faults | Acknowledged events lost outside a disaster |
|---|---|---|---|---|
| 6b5c7538 | 547,381 | 524,133 | 82 | 0 |
| ebb8a2e2 | 181,803 | 163,368 | 27 | 0 |

Model-labelled, at ebb8a2e2: of 278 promises 131 held, 42 of them only in part. Two were broken, and 145 were not checked.

- **R18 is broken:** [two browsers can weld an introduction](bugs/browsers-weld-an-introduction-during-a-block.md).
- **G10 is broken until `upgrade finalize`:** 1 of 24 abandoned `PUT`s landed after a later one, and 0 of 55 afterwards.
- **The last run's checker failed, on G12.** Three exports had an `as_of` 467 positions past the log that it had just read. Their profiles match the model, and a pass of `conceal` was due. That is probably the harness's race, but nobody saw those entries.
- One count of held pairs differed at 6b5c7538. The model took an introduction for final during a block, against the manual.

**Not checked:** B13, B15–16, G3, G29, R1–5, R20, R22–25, R30–31, E6, E8, E11, E15–16, E20, A3, A10, A14, A19–25, A28, S1–7,
S10–17, Q5, Q7, F9, F11–12, C1–15, K1–13, I1–11, P3–4, P10–18, V4–5, V8, V10, V12, V15–17, V19, O1–2, O4–15, O17–27, U2–3,
U5–6 and U8–10. The load was a few hundred events a second, so nothing was overloaded. Its power losses drop no unsynced page.

A tester of overload got no verdict on a starved machine. Real writers at twice the peak saved 50% to 186% of it, and
senders of 7.6 MB batches only 28% to 35%.

## The standing check

`npm run promises` is part of CI. `errands.check.ts` adds what it had lacked: revocation, deleting and remaking a tenant,
the 7 seconds after a 503, `at_least` on one connection, early expiry, `revert`, `import` and the vendors' SDKs. Its
faults include clocks that are three days off, and a disk that takes no writes. It was not tried against planted bugs.
Only the simulator tests fsync.

Before it joined CI, each scenario ran at least twice, on 32 cores with a load of 35 to 140. Three runs of 32 failed,
all by the check's own mistakes: the wrong JDK's compiler, a parameter that writes do not take, and [a kill that came too
soon](bugs/check-kills-calls-that-it-demands.md).
