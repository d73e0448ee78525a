# Run with `promtool test rules alerts_test.yml`. Samples are a minute apart, and each fault begins
# at the tenth minute.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 1m
    input_series:
      - series: cleat_cluster_chunks{health="unavailable"}
        values: 0x9 2x99
    alert_rule_test:
      - {alertname: CleatChunksUnavailable, eval_time: 9m, exp_alerts: []}
      - alertname: CleatChunksUnavailable
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, health: unavailable}
            exp_annotations:
              summary: "2 chunks have no serving primary"
              action: "Start the chunkservers that `cleat status` names. Do not wipe or remove them."
  - interval: 1m
    input_series:
      - series: cleat_cluster_chunks{health="damaged"}
        values: 0x9 1x99
    alert_rule_test:
      - {alertname: CleatChunksDamaged, eval_time: 9m, exp_alerts: []}
      - alertname: CleatChunksDamaged
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical, health: damaged}
            exp_annotations:
              summary: "1 chunks have bytes with no good copy"
              action: "Start any node that `cleat status` names. Then restore what `cleat volume verify` lists."
  - interval: 1m
    input_series:
      - series: cleat_lease_held{instance="s1"}
        values: 0x109
      - series: cleat_lease_held{instance="s2"}
        values: 1x9 0x99
    alert_rule_test:
      - {alertname: CleatNoLeases, eval_time: 9m, exp_alerts: []}
      - alertname: CleatNoLeases
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No chunkserver has a lease, so all I/O waits"
              action: "Run `cleat status`. If etcd has lost its data, keep the disks and restore the metadata."
  # A restart of 15 s raises no alert, and a change of leader does not reset one.
  - interval: 15s
    input_series:
      - series: cleat_cluster_chunks{health="degraded",instance="c1"}
        values: 0 0 3 0x36 3 3 stale
      - series: cleat_cluster_chunks{health="degraded",instance="c2"}
        values: _x42 3x9
    alert_rule_test:
      - {alertname: CleatChunksDegraded, eval_time: 40s, exp_alerts: []}
      - alertname: CleatChunksDegraded
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, health: degraded}
            exp_annotations:
              summary: "3 chunks have fewer than three replicas in sync"
              action: "Run `cleat status`. Restart no other chunkserver until it is healthy."
  - interval: 1m
    input_series:
      - series: cleat_controller_leader{instance="c1"}
        values: 1x9 0x99
      - series: cleat_controller_leader{instance="c2"}
        values: 0x109
    alert_rule_test:
      - {alertname: CleatNoControllerLeader, eval_time: 9m, exp_alerts: []}
      - alertname: CleatNoControllerLeader
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "No controller is the leader, so leases expire and I/O waits"
              action: "Restore two etcd members and one controller."
  - interval: 1m
    input_series:
      - series: up{job="cleat",instance="s1"}
        values: 1x9 0x99
      - series: up{job="other",instance="x"}
        values: 0x109
    alert_rule_test:
      - {alertname: CleatProcessUnreachable, eval_time: 9m, exp_alerts: []}
      - alertname: CleatProcessUnreachable
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, job: cleat, instance: s1}
            exp_annotations:
              summary: "s1 is stopped, stuck or cut off"
              action: "Check the daemon with `systemctl status` and `journalctl`."
  - interval: 1m
    input_series:
      - series: cleat_ready{instance="s1"}
        values: 1x9 0x99
    alert_rule_test:
      - {alertname: CleatProcessNotReady, eval_time: 9m, exp_alerts: []}
      - alertname: CleatProcessNotReady
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1}
            exp_annotations:
              summary: "s1 runs but cannot serve"
              action: "Its /readyz endpoint states the cause."
  - interval: 1m
    input_series:
      - series: cleat_node_down{node="s1"}
        values: 0x9 1x99
    alert_rule_test:
      - {alertname: CleatChunkserverDown, eval_time: 9m, exp_alerts: []}
      - alertname: CleatChunkserverDown
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, node: s1}
            exp_annotations:
              summary: "Chunkserver s1 sends no heartbeats"
              action: "Start it, or run `cleat node remove` if it is lost."
  - interval: 1m
    input_series:
      - series: cleat_node_slow{node="s1",cause="network"}
        values: 0x9 1x99
    alert_rule_test:
      - {alertname: CleatNodeSlow, eval_time: 9m, exp_alerts: []}
      - alertname: CleatNodeSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, node: s1, cause: network}
            exp_annotations:
              summary: "Chunkserver s1 is slow because of its network"
              action: "Run `cleat status`, and see Failures in the runbook."
  - interval: 1m
    input_series:
      - series: cleat_node_disk_fault{node="s1",fault="slow"}
        values: 0x9 1x99
    alert_rule_test:
      - {alertname: CleatDiskFault, eval_time: 9m, exp_alerts: []}
      - alertname: CleatDiskFault
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, node: s1, fault: slow}
            exp_annotations:
              summary: "The disk of s1 is in state slow"
              action: "Run `cleat status`, and see Failures in the runbook."
  - interval: 1m
    input_series:
      - series: cleat_disk_available_bytes{instance="s1"}
        values: 16x9 10x99
      - series: cleat_disk_size_bytes{instance="s1"}
        values: 100x109
    alert_rule_test:
      - {alertname: CleatDiskAlmostFull, eval_time: 9m, exp_alerts: []}
      - alertname: CleatDiskAlmostFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1}
            exp_annotations:
              summary: "s1 has 10% of its disk free"
              action: "Add chunkservers to its rack, or delete volumes."
  - interval: 1m
    input_series:
      - series: cleat_disk_in_service{node="s1/1", directory="/mnt/b"}
        values: 1x9 0x99
    alert_rule_test:
      - {alertname: CleatDiskOutOfService, eval_time: 9m, exp_alerts: []}
      - alertname: CleatDiskOutOfService
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, node: s1/1, directory: /mnt/b}
            exp_annotations:
              summary: "The disk of s1/1 at /mnt/b is out of service"
              action: "Run `cleat status`, and see Disks in the runbook."
  - interval: 1m
    input_series:
      - series: cleat_block_repairs_total{instance="s1"}
        values: 0x9 1x99
    alert_rule_test:
      - {alertname: CleatBlocksRepaired, eval_time: 9m, exp_alerts: []}
      - alertname: CleatBlocksRepaired
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1}
            exp_annotations:
              summary: "s1 repaired damaged blocks of a chunk"
              action: "Its log names the chunk. Examine the disks of that chunk's replicas."
  - interval: 1m
    input_series:
      - series: cleat_failovers_total{instance="c1"}
        values: 0x9 1+1x99
    alert_rule_test:
      - {alertname: CleatRepeatedFailovers, eval_time: 9m, exp_alerts: []}
      - alertname: CleatRepeatedFailovers
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "Primaries keep failing over"
              action: "Look for restarting daemons, packet loss and stalling disks."
  - interval: 1m
    input_series:
      - series: cleat_request_duration_seconds_bucket{type="small_write",instance="s1",le="0.001"}
        values: 0+100x9 900x99
      - series: cleat_request_duration_seconds_bucket{type="small_write",instance="s1",le="0.065"}
        values: 0+100x109
      - series: cleat_request_duration_seconds_bucket{type="small_write",instance="s1",le="+Inf"}
        values: 0+100x109
    alert_rule_test:
      - {alertname: CleatWritesSlow, eval_time: 9m, exp_alerts: []}
      - alertname: CleatWritesSlow
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, type: small_write, instance: s1}
            exp_annotations:
              summary: "The p99 of small writes at s1 is above 10 ms"
              action: "Run `cleat top`, and compare the stages of a write on the dashboard."
  - interval: 1m
    input_series:
      - series: cleat_credential_expiration_timestamp_seconds{instance="s1"}
        values: 2592600x109
    alert_rule_test:
      - {alertname: CleatCredentialExpiring, eval_time: 9m, exp_alerts: []}
      - alertname: CleatCredentialExpiring
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: s1}
            exp_annotations:
              summary: "The credential of s1 expires within 30 days"
              action: "Renew it with `cleat credentials rotate`."
  - interval: 1m
    input_series:
      - series: cleat_certificate_expiration_timestamp_seconds{instance="c1",kind="etcd_member"}
        values: 2592600x109
      - series: cleat_certificate_expiration_timestamp_seconds{instance="c2",kind="etcd_member"}
        values: 9000000x109
    alert_rule_test:
      - {alertname: CleatCertificateExpiring, eval_time: 9m, exp_alerts: []}
      - alertname: CleatCertificateExpiring
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, kind: etcd_member}
            exp_annotations:
              summary: "A certificate of kind etcd_member expires within 30 days"
              action: "The metric's instances and `cleat status` name it. Renew it as the runbook says."
  - interval: 1m
    input_series:
      - series: cleat_etcd_members_unavailable{instance="c1"}
        values: 0x9 1x99
      - series: cleat_etcd_members_unavailable{instance="c2"}
        values: 3x109
    alert_rule_test:
      - {alertname: CleatEtcdMemberUnavailable, eval_time: 9m, exp_alerts: []}
      - alertname: CleatEtcdMemberUnavailable
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "1 etcd members are unavailable"
              action: "Start the members that `cleat status` names."
  - interval: 1m
    input_series:
      - series: cleat_etcd_alarm{instance="c1"}
        values: 0x9 1x99
    alert_rule_test:
      - {alertname: CleatEtcdAlarm, eval_time: 9m, exp_alerts: []}
      - alertname: CleatEtcdAlarm
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "An alarm makes etcd refuse writes, so no failover is possible"
              action: "Follow the remedy that `cleat status` states."
  - interval: 1m
    input_series:
      - series: cleat_etcd_size_bytes{instance="c1"}
        values: 10x9 90x99
      - series: cleat_etcd_quota_bytes{instance="c1"}
        values: 100x109
    alert_rule_test:
      - {alertname: CleatEtcdAlmostFull, eval_time: 9m, exp_alerts: []}
      - alertname: CleatEtcdAlmostFull
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "etcd uses 90% of its quota"
              action: "Delete the keys of other programs, or raise ETCD_QUOTA_BACKEND_BYTES."
  - interval: 1m
    input_series:
      - series: cleat_node_resource_exhausted{instance="c1",node="s1",resource="inodes"}
        values: 0x9 1x99
    alert_rule_test:
      - {alertname: CleatResourceExhausted, eval_time: 9m, exp_alerts: []}
      - alertname: CleatResourceExhausted
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, node: s1, resource: inodes}
            exp_annotations:
              summary: "Chunkserver s1 lacks inodes"
              action: "Free the resource, or raise its limit."
