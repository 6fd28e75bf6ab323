# Behind a round-robin proxy, one hung node makes some of Python's writes give up

- **Open.** No fix has been tried, since losses and wrong answers came first.
- **Found by** a model testing the clients behind proxies.
- **It showed** in 5 of 300 sends, each with an error after its minute.
- **Cause,** as read: an attempt is two requests, and either may wait 10 seconds at the hung node.
- **Proposed:** give the question for the time a short patience that doubles, as lookups have.
- **Test:** `test_a_write_leaves_a_node_that_does_not_tell_its_time_soon`, which is expected to fail.
