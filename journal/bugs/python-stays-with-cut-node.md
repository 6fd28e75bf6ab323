# Behind a balancer, Python's client stayed with a node that was cut off

- **Found by** a model testing the clients.
- **It showed** as a lookup that got 503 for its whole minute, while two nodes served.
- **Cause:** the connection went back to the pool, so each retry reached the same node.
- **Fix:** an answer that blames the node closes the idle connections to its address.
- **Tests:** `test_a_retry_takes_a_new_connection_in_case_a_balancer_has_another_node`.
