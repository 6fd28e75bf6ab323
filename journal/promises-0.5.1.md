# Checks of the promises before 0.5.1

## An independent record

A model that had written none of the code recorded clients' requests under faults at 649c00bc, and judged them with its
own checker. Model-labelled: 85 promises held, 86 held as far as they were checked, 7 were broken and 100 were not
checked. No acknowledged write was lost, and no revoked key or deleted tenant came back.

It found three bugs: a redelivery that merged after an erased login's return, an old quota after its `PUT`, and a
restore that took an earlier deletion for a new one. It did not check upgrades, cold restores, `accept-loss`, `tenant
recover`, S3, failing disks, overload, the console, or most of `import`'s checks.

## The standing check

`npm run promises` is part of CI. `errands.check.ts` adds what it had lacked: revocation, deleting and remaking a tenant,
the 7 seconds after a 503, `at_least` on one connection, early expiry, `revert`, `import` and the vendors' SDKs. Its
faults include clocks that are three days off, and a disk that takes no writes. It was not tried against planted bugs.
Only the simulator tests fsync.

Before it joined CI, each scenario ran at least twice, on 32 cores with a load of 35 to 140. Three runs of 32 failed,
all by the check's own mistakes: the wrong JDK's compiler, a parameter that writes do not take, and [a kill that came too
soon](bugs/check-kills-calls-that-it-demands.md).
