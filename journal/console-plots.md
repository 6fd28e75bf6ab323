# The console's plots and the dashboard

## Where the figures come from

The console may reach only the node that served it, and a node's metrics are only its own.

| Option | Verdict |
|---|---|
| Plot this node's `/metrics` | A third of the traffic on three nodes, and next to none on a hundred |
| Let the page call other nodes | The key would leave its origin, and nodes are often behind one proxy |
| Put rates in the heartbeats | Every cluster pays all the time, and the plots stop when the control group has no leader |
| One call that asks every node for a few totals | Chosen. It costs nothing until a page is open |

The browser keeps the history, and takes differences for each node by that node's uptime. Differences of the sums would show a node's
return as a spike. A node reads its totals from the Prometheus registry, so they are those of the dashboard.

Lines are drawn by uPlot, from its jar on Maven Central, so the repository has no copy and the console no build step. It sets no inline
markup, and passes the content policy. Bars are list items, which keeps their labels as text.

## What the tests and screenshots showed

- Events that a collector gets back as `retry` had no metric, since their request is answered with 200. My first counter missed tenants
  that are parsed late, and the dashboard's test showed it at 0. It is now counted where the answer is written.
- The legend had no colours, since a detached element has no computed style.
- One cold start flattened ten minutes of latency, so those plots are logarithmic.
- With two nodes dead, one remedy still came twice: as "node-1, node-2" and as "node-2, node-1". The test had passed.

"Unavailable" cannot follow from a control group without a leader, since shards serve without it. The page then goes by whether any
replica on the nodes that answer knows a leader.

## The dashboard's test

A query with a mistyped name or label is valid, and gives nothing. So the test provokes each thing that a panel shows, kills nodes for
the rest, and waits until every query is above 0 and has its legend's labels. Four panels need only give a number. No query ends in
`or vector(0)`. The file has not been loaded into a Grafana.
