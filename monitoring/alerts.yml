# Prometheus alerting rules. They expect one Prometheus to scrape both clusters, and link names to be unique in it.
# No alert has an instance: both clusters report most figures, and they move with the driver, which would restart the wait.
groups:
  - name: twinlog
    rules:
      - alert: TwinlogNotReady
        expr: max by (link) (twinlog_link_blocking_problems) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Link {{ $labels.link }} is not ready for a failover."
          description: "Run 'twinlog check' for the cause and the remedy."
      - alert: TwinlogNoWriter
        expr: max by (link) (twinlog_link_writer) == 0 unless on (link) twinlog_problem{code="line-cut"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No cluster that reports is the writer of link {{ $labels.link }}."
          description: "If the writer's region is dead, run 'twinlog failover' on the standby."
      - alert: TwinlogTwoWriters
        expr: count by (link) (max by (link, job) (twinlog_link_writer) == 1) > 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Both clusters take the writes of link {{ $labels.link }}."
          description: "An operator has vouched wrongly. Stop the clients of one cluster, and restore the line between the two."
      - alert: TwinlogFlipped
        expr: max by (link) (twinlog_link_generation) > max by (link) (min_over_time(twinlog_link_generation[10m] offset 30s))
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} has flipped, to generation {{ $value }}."
          description: "'twinlog history' says who ordered it, and what it lost."
      - alert: TwinlogLineCut
        expr: max by (link) (twinlog_problem{code="line-cut"}) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The writer of link {{ $labels.link }} is alive behind a cut line."
          description: "Repair the line. Do not fail over."
      - alert: TwinlogNeedsDecision
        expr: max by (link, code) (twinlog_problem{code=~"writer-ailing|writer-restored|failover-withheld|stalemate"}) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "Link {{ $labels.link }} waits for an operator's decision: {{ $labels.code }}."
          description: "Run 'twinlog check' for the choices."
      - alert: TwinlogLossHigh
        expr: max by (link) (twinlog_link_loss_seconds) > 10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A failover of link {{ $labels.link }} would lose {{ $value | humanizeDuration }} of writes."
          description: "'twinlog status' lists the worst partitions first."
      - alert: TwinlogNoLease
        expr: max by (link) (twinlog_problem{code="no-lease"}) == 1
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "The writer of link {{ $labels.link }} has no lease, and refuses writes."
          description: "Bring back the standby or the witness."
      - alert: TwinlogMetricsMissing
        expr: count by (link) (twinlog_link_generation) < 2 or absent(twinlog_link_generation)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ with $labels.link }}A cluster of link {{ . }} reports no{{ else }}No cluster reports any{{ end }} metrics."
          description: "Check that both clusters are up, and that every broker is scraped."
      - alert: TwinlogPeerSilent
        expr: max by (link) (twinlog_sync_failing{kind="peer"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The clusters of link {{ $labels.link }} do not reach each other."
          description: "Check the other cluster and the line between the two."
      - alert: TwinlogWitnessSilent
        expr: max by (link, job) (twinlog_sync_failing{kind="witness"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The witness of link {{ $labels.link }} does not answer {{ $labels.job }}."
          description: "Start it. A failover needs it."
      - alert: TwinlogLagging
        expr: max by (link) (twinlog_link_max_lag_seconds) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A partition of link {{ $labels.link }} is {{ $value | humanizeDuration }} behind."
          description: "'twinlog status' lists the worst partitions first."
      - alert: TwinlogLagUnknown
        expr: max by (link) (twinlog_link_unknown_lag_partitions) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The lag of {{ $value }} partitions of link {{ $labels.link }} is not known."
          description: "'twinlog status' names them."
      - alert: TwinlogRecoveryPointOld
        expr: max by (link) (twinlog_link_recovery_point_age_seconds) > 10
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The recovery point of link {{ $labels.link }} is {{ $value | humanizeDuration }} old."
          description: "A failover would drop the transactions since. Look for an offline or slow partition."
      - alert: TwinlogSyncStale
        expr: max by (link, kind) (twinlog_sync_success_age_seconds{kind!~"peer|witness"}) > 120
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The sync of {{ $labels.kind }} on link {{ $labels.link }} last succeeded {{ $value | humanizeDuration }} ago."
          description: "'twinlog status' shows its last error."
      - alert: TwinlogPaused
        expr: max by (link) (twinlog_link_paused) == 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} has been paused for an hour."
          description: "Run 'twinlog link resume'."
      - alert: TwinlogProblem
        # No broker can tell whether a client that it cannot call has the settings instead.
        expr: max by (link, code) (twinlog_problem{code!="clients-uncallable"}) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} has the problem {{ $labels.code }}."
          description: "Run 'twinlog check' for the cause and the remedy."
      - alert: TwinlogDegraded
        expr: max by (link) (twinlog_link_degraded) == 1 unless on (link) twinlog_problem{code="disarmed"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Link {{ $labels.link }} is degraded, so a failover would lose acknowledged writes."
          description: "'twinlog status' says why."
      - alert: TwinlogDegradesOften
        expr: max by (link) (increase(twinlog_link_degraded_periods_total[15m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "Link {{ $labels.link }} keeps degrading."
          description: "'twinlog history' on the writer names the late partitions."
      - alert: TwinlogWritesHeld
        expr: max by (link) (twinlog_link_held_seconds) > 4
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Writes of link {{ $labels.link }} wait for the standby."
          description: "Bring the standby back, or run 'twinlog link disarm' on the writer."
      - alert: TwinlogSlowBroker
        expr: max by (link, broker) (max_over_time(twinlog_slow_broker[1m])) == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The broker {{ $labels.broker }} of link {{ $labels.link }} is slow."
          description: "'twinlog status --by broker' says why."
      - alert: TwinlogSlowLine
        expr: max by (link, code) (max_over_time(twinlog_problem{code=~"line-lossy|line-slow"}[1m])) == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "The line of link {{ $labels.link }} delays its records: {{ $labels.code }}."
          description: "'twinlog status --by broker' says between which brokers."
      - alert: TwinlogCannotConnect
        expr: max by (link) (twinlog_problem{code="cannot-connect"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A node of link {{ $labels.link }} is up, but new connections to it fail."
          description: "'twinlog check' names the node and the error."
      - alert: TwinlogWitnessRestarts
        expr: max by (job) (resets(twinlog_witness_uptime_seconds[30m])) > 2
        labels: {severity: warning}
        annotations:
          summary: "The witness keeps restarting."
          description: "Look at its log. After each restart, a failover needs your word until both clusters have reached it."
