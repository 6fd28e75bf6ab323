# Rehearsing the full-size run again

**The question,** written before the machines were taken. [The full-size run](full-size.md) missed its peak, and there is the budget to make it only once more. Since then the planner,
the driver, reads under overload and spread tenants have changed. On separate machines, whose hosts withhold cores and whose packets are dear:

1. Does the largest tenant take 225,000 events a second within the waits? When its leader's machine is destroyed, do writes resume within 2 s, with nothing given up, and catch up?
2. With the brief's mix on one cell, which rate keeps the waits, with and without `--pipeline`? Does an overload still feed itself?
3. Do the counts reconcile, and does `compare` finish?

One machine cannot say. It did not show the storm, the planner's churn or the cost of packets, and a tenant of 59 slices needs a whole cell. The smallest cluster that can is
one cell, of 16 machines, with enough drivers to send as many requests to each node as the full run's 30 did.
