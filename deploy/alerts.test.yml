# For `promtool test rules`. Each fault begins in minute 11: its alert is silent before, and fires after.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - series: 'up{job="idgraph", instance="a"}'
        values: 1x10 0x30
    alert_rule_test:
      - {alertname: IdgraphUnreachable, eval_time: 11m}
      - alertname: IdgraphUnreachable
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: idgraph, instance: a, severity: warning}
            exp_annotations:
              summary: Prometheus cannot scrape this node. Start it, or check the metrics key.

  - interval: 1m
    input_series:
      - series: 'idgraph_nodes_down{job="idgraph", instance="a"}'
        values: 0x10 1x30
    alert_rule_test:
      - {alertname: IdgraphNodeDown, eval_time: 11m}
      - alertname: IdgraphNodeDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: idgraph, severity: warning}
            exp_annotations:
              summary: A node sends no heartbeats. Run idgraph status, then start or replace it.

  - interval: 1m
    input_series:
      - series: 'idgraph_shards_degraded{job="idgraph", instance="a"}'
        values: 0x10 4x30
    alert_rule_test:
      - {alertname: IdgraphReplicasMissing, eval_time: 15m}
      - alertname: IdgraphReplicasMissing
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: idgraph, severity: critical}
            exp_annotations:
              summary: Shards lack a replica, and one more failure stops them. Start the node that is down, or add one.

  - interval: 1m
    input_series:
      - series: 'idgraph_replicas_behind{job="idgraph", instance="a"}'
        values: 0x10 1x30
    alert_rule_test:
      - {alertname: IdgraphReplicasBehind, eval_time: 15m}
      - alertname: IdgraphReplicasBehind
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: idgraph, instance: a, severity: warning}
            exp_annotations:
              summary: Replicas on this node lag. Check its disk, network and CPU.

  - interval: 1m
    input_series:
      - series: 'idgraph_replicas_leaderless{job="idgraph", instance="a"}'
        values: 0x10 2x30
    alert_rule_test:
      - {alertname: IdgraphNoLeader, eval_time: 11m}
      - alertname: IdgraphNoLeader
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: idgraph, instance: a, severity: critical}
            exp_annotations:
              summary: Replicas on this node know no leader. Run idgraph status.

  - interval: 1m
    input_series:
      - series: 'idgraph_ready{job="idgraph", instance="a"}'
        values: 1x10 0x30
    alert_rule_test:
      - {alertname: IdgraphNotReady, eval_time: 12m}
      - alertname: IdgraphNotReady
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: idgraph, instance: a, severity: warning}
            exp_annotations:
              summary: This node cannot serve. GET /readyz gives the reason.

  - interval: 1m
    input_series:
      - series: 'idgraph_problems{job="idgraph", instance="a", kind="tenant_set_aside"}'
        values: 0x10 1x30
      - series: 'idgraph_problems{job="idgraph", instance="a", kind="clock"}'
        values: 1x41
    alert_rule_test:
      - {alertname: IdgraphStuck, eval_time: 11m}
      - alertname: IdgraphStuck
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: idgraph, instance: a, kind: tenant_set_aside, severity: critical}
            exp_annotations:
              summary: A shard or a tenant serves nothing until somebody acts. Run idgraph status.

  - interval: 1m
    input_series:
      - series: 'idgraph_problems{job="idgraph", instance="a", kind="certificate"}'
        values: 0x10 1x30
      - series: 'idgraph_problems{job="idgraph", instance="a", kind="stalled_shard"}'
        values: 1x41
    alert_rule_test:
      - {alertname: IdgraphProblem, eval_time: 12m}
      - alertname: IdgraphProblem
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: idgraph, instance: a, kind: certificate, severity: warning}
            exp_annotations:
              summary: This node reports a problem, such as a certificate that ends soon. Run idgraph status.

  - interval: 1m
    input_series:
      - series: 'idgraph_problems{job="idgraph", instance="a", kind="archive_full"}'
        values: 0x10 1 0x30
      - series: 'idgraph_problems{job="idgraph", instance="b", kind="archive_full"}'
        values: 0x11 1x30
    alert_rule_test:
      - {alertname: IdgraphBackupFailing, eval_time: 12m}
      - {alertname: IdgraphProblem, eval_time: 20m}
      - alertname: IdgraphBackupFailing
        eval_time: 13m
        exp_alerts:
          - exp_labels: {job: idgraph, kind: archive_full, severity: critical}
            exp_annotations:
              summary: The archive is failing, so a restore would miss data. Run idgraph status and idgraph backup status.

  - interval: 1m
    input_series:
      - series: 'idgraph_graph_bytes{job="idgraph", instance="a"}'
        values: 75x10 78x30
      - series: 'idgraph_graph_limit_bytes{job="idgraph", instance="a"}'
        values: 100x41
    alert_rule_test:
      - {alertname: IdgraphMemoryNearlyFull, eval_time: 15m}
      - alertname: IdgraphMemoryNearlyFull
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: idgraph, instance: a, severity: warning}
            exp_annotations:
              summary: Links will soon be refused for want of memory. Add nodes.

  - interval: 1m
    input_series:
      - series: 'idgraph_disk_free_bytes{job="idgraph", instance="a"}'
        values: 3000000000x10 2000000000x30
    alert_rule_test:
      - {alertname: IdgraphDiskNearlyFull, eval_time: 15m}
      - alertname: IdgraphDiskNearlyFull
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: idgraph, instance: a, severity: warning}
            exp_annotations:
              summary: This node has under 2 GiB of disk left. Give it more.

  - interval: 1m
    input_series:
      - series: 'idgraph_disk_writable{job="idgraph", instance="a"}'
        values: 1x10 0x30
    alert_rule_test:
      - {alertname: IdgraphDiskUnwritable, eval_time: 11m}
      - alertname: IdgraphDiskUnwritable
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: idgraph, instance: a, severity: critical}
            exp_annotations:
              summary: This node's disk is full or failing, and takes no writes.

  - interval: 1m
    input_series:
      - series: 'idgraph_http_requests_seconds_count{job="idgraph", instance="a", route="/v1/events", status="200"}'
        values: 0+1000x41
      - series: 'idgraph_http_requests_seconds_count{job="idgraph", instance="a", route="/v1/events", status="503"}'
        values: 0+1x10 110+100x30
      - series: 'idgraph_http_requests_seconds_count{job="idgraph", instance="a", route="/readyz", status="503"}'
        values: 0+100x41
    alert_rule_test:
      - {alertname: IdgraphRequestsFailing, eval_time: 15m}
      - alertname: IdgraphRequestsFailing
        eval_time: 16m
        exp_alerts:
          - exp_labels: {job: idgraph, severity: critical}
            exp_annotations:
              summary: Over 1% of calls get 429 or a server error. Run idgraph status, and check the load.

  - interval: 1m
    input_series:
      - series: 'idgraph_internal_errors_total{job="idgraph", instance="a"}'
        values: 0x10 1x30
    alert_rule_test:
      - {alertname: IdgraphInternalError, eval_time: 10m}
      - alertname: IdgraphInternalError
        eval_time: 11m
        exp_alerts:
          - exp_labels: {job: idgraph, instance: a, severity: warning}
            exp_annotations:
              summary: This node met a bug. Its log has the exception.
