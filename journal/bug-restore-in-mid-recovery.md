# A restore from the middle of a recovery leaves tenants out of reach (open)

- **Found by** a model testing restores on real nodes. It was seen in two runs, with no control.
- **It showed** on six nodes, all killed and backed up during `tenant recover`. The recoveries finished and took writes. The control group's three nodes were restored, the others kept their data, and four kills followed. Almost 3 minutes later, 5 of the 8 tenants homed on the others still had 503 `set_aside`, "a recovered tenant has replaced it". The `tenant recover` that status advises gave 409, "policy was lost with its home".
- In the second run, three tenants got the same 409. Its checker also flagged one tenant's read and export, and five tenants' mirrors. Whether those are wrong answers or the checker's own is not known.
- **Cause:** not found. The kills may or may not matter.
- **No fix was tried, and no test shows it.** The nearest case, `LateSuccessorTest.theSuccessorGoesOnIfOnlyTheControlGroupIsRestored`, passes.
