# `decommission` took an empty node's word that the work was done

- **Found by** a model reading the command, and shown against a stand-in for the nodes.
- **It showed** as "holds nothing now, and can be stopped" while the node was still draining.
- **Cause:** a node that reaches no control leader answers with its own list of nodes, and one that has not joined lists none.
- **Fix:** only the control leader's list ends the wait.
- **Cost:** the command waits while the control group is down.
- **Test:** `DecommissionWaitTest`.
