# A deleted name came back as an empty tenant

A `PUT` asked the directory for its tenant twice by name: to create it, and after saving the policy, for its shards. A deletion between the two left a listed name without a home.
A spread tenant's leader asked in the same way. A tenant's own admin key went by name too, so a call that was under way could create a tenant, or change the policy of the next one of that name.

Fixed: only one call creates, and shards are asked for by the tenant's number, which is never used again. A tenant's admin names the tenant that it looked up.

`restore --all` also forgot deleted names, so a new tenant of such a name began at position 1, and a reader of the old one got no 410. It now takes over the archive's deletions. `DeletionTest` has a case for each of the three.
