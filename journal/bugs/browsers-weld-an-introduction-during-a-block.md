# Two browsers weld an introduction while the login is blocked (open)

- **Found by** a model checking the last record against the promises, on real nodes. 0.5.0 has it too.
- **It shows** after `E P C1`, `L P C0`, a block of L, `L2 P C0 C1` and an unblock. The guest's email E stays with L. Without the block they part.
- **Cause,** as read in the code: `Trial` holds a contested pair inside a profile only if both the login and the email are there. During the block `C0 C1` links as final.
- **No fix was tried,** as it came after the round's last change to the product.
- **Test:** `BlockedCustomersTest.norDoesHerBlockIfALinkThenNamesBothTheirBrowsers` is expected to fail.

**Settled later.** [The sixth edition](../sixth-edition.md) has a block undo the introduction, and both tests pass.
