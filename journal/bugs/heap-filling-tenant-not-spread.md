# A tenant that filled the heap was never spread

- **Found by** a model reading the planner.
- **How it showed.** A whole tenant of large profiles got 429 with "add nodes", and new nodes stayed empty.
- **Cause.** Spreading went by plain bytes. A node counts records of over 2 KiB twice and limits its heap too, so it refused
  the tenant before that reached 35% of its memory.
- **Fix.** The part of a tenant that can be spread is weighed as the nodes weigh it.
- **Still open.** Giant profiles stay at the tenant's home by design, since the rules need them on every event. No placement can
  share them out, so a tenant that fills a heap with them needs a larger `-Xmx`. It gets 429, and `status` lists `no_room`. Both used to advise adding nodes, and now say that such profiles need `-Xmx`.
- **Test.** `RoomTest.aTenantThatFillsThreeNodesWithLargeProfilesIsSpread`. `newNodesHelpATenantThatFillsTheHeapWithGiants` is expected to fail.
- **Not tried:** keeping giants off the heap. They share `Profile` and its arrays with every small event, and twins, scans and weighings hold them with no owner that could free them.
