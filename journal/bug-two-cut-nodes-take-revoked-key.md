# Two nodes that were retired while cut off together take a revoked key (open)

- **Found by** a model testing [the fix for one such node](bug-hung-retired-node-takes-revoked-key.md) on real nodes. It is older than that fix.
- **It shows** when two nodes are cut from the rest and decommissioned, and a key is then revoked. The command names nobody. Calls that one of them took just before the cut healed saved 2 links and made 2 admin keys.
- **Cause:** a node counts as cut off only if it hears nobody, and these hear each other. A revocation does not name nodes that have left.
- **No fix was tried.** To them, the cut looks like an outage of the control group, in which keys must go on working. A forwarded call would have to carry its key, to be checked again where it is saved.
- **Test,** expected to fail: `RevocationTest.norTwoThatWereCutOffTogether`.
