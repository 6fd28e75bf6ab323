# Switches that are off

A node's default is the choice that cannot hurt an operator who has read nothing. None of these was measured: each trades safety or
time for convenience, not for speed. `--trust-disk` is in [the disk rule](disk-rule.md).

| Switch | What it gains | Why it is off | Turn it on |
|---|---|---|---|
| `--plain-http` | A proxy that ends TLS needs no certificate of the cluster's | Keys and identifiers would cross the network readable, and nothing would seem wrong | Where only that proxy can reach the port. Traffic between nodes keeps TLS |
| `--open-metrics` | A scraper needs no key | Anybody could watch the load. Tenants' names are left out for that reason, so the gauges of the busiest tenants are lost | For a scraper that cannot send a header. Otherwise make a key with the scope `metrics` |
| `--stop-delay` | A load balancer sees `/readyz` fail before connections are refused | Every restart would take that much longer. A stopping node already waits up to 2 seconds while requests keep coming | Behind a balancer that takes longer than that to notice |
