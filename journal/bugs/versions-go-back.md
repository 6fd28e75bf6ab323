# Versions went back on one connection

- **Found by** its author, who admitted it; a model showed it on real nodes.
- **It showed** about once in 10,000 reads with `at_least`, through a node without a replica.
- **Cause:** two replicas answered in turn, and only the client knew what it had seen.
- **Fix:** `ReadFloors` keeps each connection's highest `as_of` by tenant, and raises `at_least` to it. One floor for the whole node was rejected, since one client's default reads would then make every other's wait.
- **The first fix missed** `changes`, `log`, `GET T` and the pages of `held` and `blocked`, which raised no floor. A model that checked its record against the promises saw a lookup go behind one of them in a third of its tries. Each now raises it, and a page of `blocked` names its position.
- **Cost:** a read waits, or takes a hop, when the nearest replica is behind the connection's last answer. In an election that can last until there is a leader.
- **Test:** `ReadPositionsTest`.
