# Alert rules for Prometheus. The cluster's metrics come from whichever controller leads, so their
# rules drop the `instance` label.
groups:
  - name: cleat
    rules:
      - alert: CleatChunksUnavailable
        expr: max without (instance) (cleat_cluster_chunks{health="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} chunks have no serving primary"
          action: "Start the chunkservers that `cleat status` names. Do not wipe or remove them."
      - alert: CleatChunksDamaged
        expr: max without (instance) (cleat_cluster_chunks{health="damaged"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} chunks have bytes with no good copy"
          action: "Start any node that `cleat status` names. Then restore what `cleat volume verify` lists."
      - alert: CleatChunksDegraded
        expr: max without (instance) (cleat_cluster_chunks{health="degraded"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} chunks have fewer than three replicas in sync"
          action: "Run `cleat status`. Restart no other chunkserver until it is healthy."
      - alert: CleatNoControllerLeader
        expr: absent(cleat_controller_leader == 1)
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "No controller is the leader, so leases expire and I/O waits"
          action: "Restore two etcd members and one controller."
      - alert: CleatNoLeases
        expr: max(cleat_lease_held) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No chunkserver has a lease, so all I/O waits"
          action: "Run `cleat status`. If etcd has lost its data, keep the disks and restore the metadata."
      - alert: CleatProcessUnreachable
        expr: up{job="cleat"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is stopped, stuck or cut off"
          action: "Check the daemon with `systemctl status` and `journalctl`."
      - alert: CleatProcessNotReady
        expr: cleat_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but cannot serve"
          action: "Its /readyz endpoint states the cause."
      - alert: CleatChunkserverDown
        expr: max without (instance) (cleat_node_down) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "Chunkserver {{ $labels.node }} sends no heartbeats"
          action: "Start it, or run `cleat node remove` if it is lost."
      - alert: CleatEtcdMemberUnavailable
        expr: min without (instance) (cleat_etcd_members_unavailable) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} etcd members are unavailable"
          action: "Start the members that `cleat status` names."
      - alert: CleatEtcdAlarm
        expr: max without (instance) (cleat_etcd_alarm) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "An alarm makes etcd refuse writes, so no failover is possible"
          action: "Follow the remedy that `cleat status` states."
      - alert: CleatEtcdAlmostFull
        expr: max without (instance) (cleat_etcd_size_bytes / (cleat_etcd_quota_bytes > 0)) >= 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "etcd uses {{ $value | humanizePercentage }} of its quota"
          action: "Delete the keys of other programs, or raise ETCD_QUOTA_BACKEND_BYTES."
      - alert: CleatResourceExhausted
        expr: max without (instance) (cleat_node_resource_exhausted) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Chunkserver {{ $labels.node }} lacks {{ $labels.resource }}"
          action: "Free the resource, or raise its limit."
      - alert: CleatDiskFault
        expr: max without (instance) (cleat_node_disk_fault) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is in state {{ $labels.fault }}"
          action: "Run `cleat status`, and see Failures in the runbook."
      - alert: CleatNodeSlow
        # CleatDiskFault reports a slow disk.
        expr: max without (instance) (cleat_node_slow{cause!="disk"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Chunkserver {{ $labels.node }} is slow because of its {{ $labels.cause }}"
          action: "Run `cleat status`, and see Failures in the runbook."
      - alert: CleatDiskOutOfService
        expr: cleat_disk_in_service == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} at {{ $labels.directory }} is out of service"
          action: "Run `cleat status`, and see Disks in the runbook."
      - alert: CleatDiskAlmostFull
        expr: cleat_disk_available_bytes / cleat_disk_size_bytes < 0.15
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ or $labels.node $labels.instance }} has {{ $value | humanizePercentage }} of its disk free"
          action: "Add chunkservers to its rack, or delete volumes."
      - alert: CleatBlocksRepaired
        expr: increase(cleat_block_repairs_total[1h]) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} repaired damaged blocks of a chunk"
          action: "Its log names the chunk. Examine the disks of that chunk's replicas."
      - alert: CleatRepeatedFailovers
        expr: sum without (instance) (increase(cleat_failovers_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Primaries keep failing over"
          action: "Look for restarting daemons, packet loss and stalling disks."
      - alert: CleatWritesSlow
        expr: >-
          histogram_quantile(0.99,
          rate(cleat_request_duration_seconds_bucket{type="small_write"}[2m])) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of small writes at {{ $labels.instance }} is above 10 ms"
          action: "Run `cleat top`, and compare the stages of a write on the dashboard."
      - alert: CleatCredentialExpiring
        expr: cleat_credential_expiration_timestamp_seconds - time() < 30 * 86400
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The credential of {{ $labels.instance }} expires within 30 days"
          action: "Renew it with `cleat credentials rotate`."
      - alert: CleatCertificateExpiring
        expr: min without (instance) (cleat_certificate_expiration_timestamp_seconds) - time() < 30 * 86400
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A certificate of kind {{ $labels.kind }} expires within 30 days"
          action: "The metric's instances and `cleat status` name it. Renew it as the runbook says."
