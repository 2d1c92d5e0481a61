# Prometheus's rules for one cluster. docs/operating.md says what to do about each.
groups:
  # The best view counts, since a peer that is cut off sees all others as down.
  - name: shardcount-stripes
    rules:
      - alert: ShardcountStripesUnreadable
        expr: min(shardcount_cluster_stripes_unreadable) > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} stripes have fewer than 10 fragments within reach"}
      - alert: ShardcountStripesDegraded
        expr: min(shardcount_cluster_stripes_degraded) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} stripes could not survive 4 more losses"}
      - alert: ShardcountStripesStranded
        expr: min(shardcount_cluster_stripes_stranded) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} stripes have no peer to move to"}
      - alert: ShardcountRollupAbandoned
        expr: min(shardcount_cluster_rollups_abandoned) > 0
        for: 5m
        labels: {severity: info}
        annotations: {summary: "{{ $value }} rollups are no longer built"}
      - alert: ShardcountExpiryHeld
        expr: min(shardcount_cluster_expiry_held) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Rows do not expire, after a jump of the clocks, a long blackout or a recovery"}
      - alert: ShardcountTrashLarge
        expr: min(shardcount_cluster_trash_stripes) > 2 * (min(shardcount_cluster_trash_stripes offset 1d) or vector(0)) and min(shardcount_cluster_trash_stripes / shardcount_cluster_stripes) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} stripes are in the trash, far more than usual, and may be purged within a day"}
      - alert: ShardcountTrashAwaitsPurge
        expr: min(shardcount_cluster_trash_stripes_awaiting_purge / shardcount_cluster_stripes) > 0.1 or min(shardcount_cluster_trash_entries_awaiting_purge) > 1000 or min(shardcount_cluster_trash_texts_share) > 0.5
        for: 1d
        labels: {severity: warning}
        annotations: {summary: "Much of the trash stays until an administrator purges it"}
      - alert: ShardcountNoStatus
        expr: absent(up{job="shardcount-cluster"} == 1)
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "No peer gives the cluster's status"}

  - name: shardcount-catalog
    rules:
      - alert: ShardcountCatalogFragile
        expr: max(shardcount_cluster_catalog_complete) == 0
        for: 20m
        labels: {severity: warning}
        annotations: {summary: "The catalog could not survive 4 more losses"}
      - alert: ShardcountCatalogUnreachable
        expr: max(shardcount_cluster_catalog_reachable) == 0
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "The catalog has no majority, so every request fails"}
      - alert: ShardcountCatalogShortOfQuorum
        expr: max(shardcount_cluster_catalog_writable) == 0 and max(shardcount_cluster_catalog_reachable) == 1
        for: 3m
        labels: {severity: critical}
        annotations: {summary: "Too few voters answer, so queries and appends fail and nothing is repaired"}
      - alert: ShardcountCommitsLost
        expr: max(shardcount_catalog_lost_snapshot) > 0
        labels: {severity: critical}
        annotations: {summary: "Commits up to snapshot {{ $value }} were acknowledged and then lost"}

  - name: shardcount-peers
    rules:
      - alert: ShardcountPeersDown
        expr: min(shardcount_cluster_peers_down) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} peers do not answer"}
      - alert: ShardcountPeersSlow
        expr: min(shardcount_cluster_peers_slow) > 0
        for: 5m
        labels: {severity: info}
        annotations: {summary: "{{ $value }} peers have disks or links that stay slow"}
      - alert: ShardcountPeersStuttering
        expr: min(shardcount_cluster_peers_stuttering) > 0
        for: 5m
        labels: {severity: info}
        annotations: {summary: "{{ $value }} peers keep standing still"}
      - alert: ShardcountZoneNeeded
        expr: min(shardcount_cluster_zones_needed) > 0
        for: 1d
        labels: {severity: info}
        annotations: {summary: "The cluster could not do without {{ $value }} of its zones"}
      - alert: ShardcountDiskFull
        expr: min(shardcount_cluster_peers_full) > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} peers have disks that are full or failing"}
      - alert: ShardcountDiskFilling
        expr: predict_linear(shardcount_disk_free_bytes[6h], 3 * 86400) < 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} will be full within 3 days"}
      - alert: ShardcountFragmentsDamaged
        expr: increase(shardcount_fragments_damaged_total[1h]) > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has found damaged fragments"}

  - name: shardcount-clients
    rules:
      - alert: ShardcountAppendsRefused
        expr: sum(rate(shardcount_appends_total{outcome=~"overloaded|too_few_peers"}[5m])) / sum(rate(shardcount_appends_total[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $value | humanizePercentage }} of appends are refused"}
      - alert: ShardcountRecordsDropped
        expr: increase(shardcount_listener_dropped_total{reason=~"queue_full|damaged|socket_full|too_many_connections|too_many_exporters|refused|no_rate|no_end|no_delta|ended_twice|no_column|wrapped"}[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.protocol }} listener of {{ $labels.instance }} drops records: {{ $labels.reason }}"}
      - alert: ShardcountListenerBehind
        expr: shardcount_listener_spool_records > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.protocol }} listener of {{ $labels.instance }} has {{ $value }} records that it could not commit"}
      - alert: ShardcountRecordsRejected
        expr: increase(shardcount_listener_dropped_total{reason=~"not_allowed|malformed|no_template|undeclared|before_upgrade"}[10m]) > 0
        for: 30m
        labels: {severity: info}
        annotations: {summary: "The {{ $labels.protocol }} listener of {{ $labels.instance }} cannot use what it is sent: {{ $labels.reason }}"}
