# Prometheus alert rules. Scrape each cluster as one job; IdgraphUnreachable expects the name "idgraph".
groups:
  - name: idgraph
    rules:
      - alert: IdgraphUnreachable
        expr: up{job="idgraph"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Prometheus cannot scrape this node. Start it, or check the metrics key.

      - alert: IdgraphNodeDown
        expr: max by (job) (idgraph_nodes_down) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A node sends no heartbeats. Run idgraph status, then start or replace it.

      - alert: IdgraphReplicasMissing
        expr: max by (job) (idgraph_shards_degraded) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Shards lack a replica, and one more failure stops them. Start the node that is down, or add one.

      - alert: IdgraphReplicasBehind
        expr: idgraph_replicas_behind > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Replicas on this node lag. Check its disk, network and CPU.

      - alert: IdgraphNoLeader
        expr: idgraph_replicas_leaderless > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Replicas on this node know no leader. Run idgraph status.

      - alert: IdgraphNotReady
        expr: idgraph_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This node cannot serve. GET /readyz gives the reason.

      - alert: IdgraphStuck
        expr: idgraph_problems{kind=~"stalled_shard|tenant_set_aside|census_waiting|keys_suspended|restore_needs_archive|archive_awaited|forked_history"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A shard or a tenant serves nothing until somebody acts. Run idgraph status.

      - alert: IdgraphBackupFailing
        # The problem moves from node to node with the leaderships.
        expr: max by (job, kind) (idgraph_problems{kind=~"archive_.*|backup_behind"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The archive is failing, so a restore would miss data. Run idgraph status and idgraph backup status.

      - alert: IdgraphProblem
        expr: idgraph_problems{kind!~"stalled_shard|tenant_set_aside|census_waiting|keys_suspended|restore_needs_archive|forked_history|archive_.*|backup_behind"} > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: This node reports a problem, such as a certificate that ends soon. Run idgraph status.

      - alert: IdgraphMemoryNearlyFull
        # Balancing fills a node to 75% of this limit, and the smallest nodes refuse links at 80%.
        expr: idgraph_graph_bytes / idgraph_graph_limit_bytes > 0.76
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Links will soon be refused for want of memory. Add nodes.

      - alert: IdgraphDiskNearlyFull
        expr: idgraph_disk_free_bytes < 2 * 2^30
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: This node has under 2 GiB of disk left. Give it more.

      - alert: IdgraphDiskUnwritable
        expr: idgraph_disk_writable == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: This node's disk is full or failing, and takes no writes.

      - alert: IdgraphRequestsFailing
        expr: |
          sum by (job) (rate(idgraph_http_requests_seconds_count{route=~"/v1/.*", status=~"429|5.."}[5m]))
            / sum by (job) (rate(idgraph_http_requests_seconds_count{route=~"/v1/.*"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of calls get 429 or a server error. Run idgraph status, and check the load.

      - alert: IdgraphInternalError
        expr: increase(idgraph_internal_errors_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: This node met a bug. Its log has the exception.
