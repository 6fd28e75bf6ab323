# A deleted tenant serves behind a cut

- **Found by** a model checking a record against the promises.
- **It shows** when two of the home's replicas are cut off. The deletion names them as unconfirmed, other nodes answer 404, and those two go on reading and writing.
- **Cause:** the control group decides a deletion, and the home does not need it.
- **Open.** The far side cannot tell this from a cut without a deletion, in which it must serve. So the near side would have to refuse the deletion while the home is out of reach. That is untried. It would
  keep the tenant served all the same, with its keys valid on every node.
- **Test:** `RemadeTenantTest.theFarSideServesNoDeletedTenant`, which is expected to fail.
