# Run with: promtool test rules alerts-test.yml
# Link "bad" has the fault. Link "ok" has it too briefly, too mildly or not at all.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: one alert for a link, although both clusters report and their drivers move
    interval: 1m
    input_series:
      - {series: 'twinlog_link_blocking_problems{link="bad", job="east", instance="1"}', values: 1 1 1 stale}
      - {series: 'twinlog_link_blocking_problems{link="bad", job="east", instance="2"}', values: _x3 1x3}
      - {series: 'twinlog_link_blocking_problems{link="bad", job="west", instance="1"}', values: 2 2 2 2 stale}
      - {series: 'twinlog_link_blocking_problems{link="bad", job="west", instance="2"}', values: _x4 2x2}
      - {series: 'twinlog_link_blocking_problems{link="ok", job="east", instance="1"}', values: 1 1 0 1 1 1}
    alert_rule_test:
      - {alertname: TwinlogNotReady, eval_time: 4m45s}
      - alertname: TwinlogNotReady
        eval_time: 5m
        exp_alerts:
          - exp_labels: {link: bad, severity: critical}
            exp_annotations:
              summary: Link bad is not ready for a failover.
              description: Run 'twinlog check' for the cause and the remedy.

  - name: a dead writer, and not the pause of a switchover
    interval: 1m
    input_series:
      - {series: 'twinlog_link_writer{link="bad", job="east"}', values: 1 stale}
      - {series: 'twinlog_link_writer{link="bad", job="west"}', values: 0x3}
      - {series: 'twinlog_link_writer{link="ok", job="east"}', values: 1 0 0 0}
      - {series: 'twinlog_link_writer{link="ok", job="west"}', values: 0 0 1 1}
    alert_rule_test:
      - {alertname: TwinlogNoWriter, eval_time: 1m45s}
      - alertname: TwinlogNoWriter
        eval_time: 2m
        exp_alerts:
          - exp_labels: {link: bad, severity: critical}
            exp_annotations:
              summary: No cluster that reports is the writer of link bad.
              description: If the writer's region is dead, run 'twinlog failover' on the standby.

  - name: problems, of which a lost lease cannot wait
    interval: 1m
    input_series:
      - {series: 'twinlog_problem{link="bad", job="east", code="no-lease"}', values: 1 stale}
      - {series: 'twinlog_problem{link="bad", job="east", code="one-replica"}', values: 1x30}
      - {series: 'twinlog_problem{link="bad", job="west", code="one-replica"}', values: 1x30}
      - {series: 'twinlog_problem{link="ok", job="east", code="flipping"}', values: 1 stale _x27 1 1}
    alert_rule_test:
      - {alertname: TwinlogNoLease, eval_time: 0s}
      - alertname: TwinlogNoLease
        eval_time: 15s
        exp_alerts:
          - exp_labels: {link: bad, severity: critical}
            exp_annotations:
              summary: The writer of link bad has no lease, and refuses writes.
              description: Bring back the standby or the witness.
      - {alertname: TwinlogProblem, eval_time: 29m45s}
      - alertname: TwinlogProblem
        eval_time: 30m
        exp_alerts:
          - exp_labels: {link: bad, code: one-replica, severity: warning}
            exp_annotations:
              summary: Link bad has the problem one-replica.
              description: Run 'twinlog check' for the cause and the remedy.

  - name: one cluster stops reporting, and later the other
    interval: 1m
    input_series:
      - {series: 'twinlog_link_generation{link="bad", job="east"}', values: 1 stale}
      - {series: 'twinlog_link_generation{link="bad", job="west"}', values: 1x3 stale}
      - {series: 'twinlog_link_generation{link="ok", job="east"}', values: 1 stale 1 1 stale}
      - {series: 'twinlog_link_generation{link="ok", job="west"}', values: 1x3 stale}
    alert_rule_test:
      - {alertname: TwinlogMetricsMissing, eval_time: 2m45s}
      - alertname: TwinlogMetricsMissing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {link: bad, severity: critical}
            exp_annotations:
              summary: A cluster of link bad reports no metrics.
              description: Check that both clusters are up, and that every broker is scraped.
      - alertname: TwinlogMetricsMissing
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No cluster reports any metrics.
              description: Check that both clusters are up, and that every broker is scraped.

  - name: a cluster that is cut off, and not another sync that fails
    interval: 1m
    input_series:
      - {series: 'twinlog_sync_failing{link="bad", job="east", kind="peer"}', values: 1x2}
      - {series: 'twinlog_sync_failing{link="bad", job="west", kind="peer"}', values: 1x2}
      - {series: 'twinlog_sync_failing{link="bad", job="east", kind="witness"}', values: 1x2}
      - {series: 'twinlog_sync_failing{link="bad", job="west", kind="witness"}', values: 0x2}
      - {series: 'twinlog_sync_failing{link="ok", job="west", kind="peer"}', values: 0x2}
      - {series: 'twinlog_sync_failing{link="ok", job="west", kind="topics"}', values: 1x2}
    alert_rule_test:
      - {alertname: TwinlogPeerSilent, eval_time: 45s}
      - alertname: TwinlogPeerSilent
        eval_time: 1m
        exp_alerts:
          - exp_labels: {link: bad, severity: critical}
            exp_annotations:
              summary: The clusters of link bad do not reach each other.
              description: Check the other cluster and the line between the two.
      - {alertname: TwinlogWitnessSilent, eval_time: 1m45s}
      - alertname: TwinlogWitnessSilent
        eval_time: 2m
        exp_alerts:
          - exp_labels: {link: bad, job: east, severity: warning}
            exp_annotations:
              summary: The witness of link bad does not answer east.
              description: Start it. A failover needs it.

  - name: lag, also when only one cluster knows it
    interval: 1m
    input_series:
      - {series: 'twinlog_link_max_lag_seconds{link="bad", job="east"}', values: NaN NaN NaN NaN NaN NaN}
      - {series: 'twinlog_link_max_lag_seconds{link="bad", job="west"}', values: 11x5}
      - {series: 'twinlog_link_max_lag_seconds{link="ok", job="west"}', values: 10x5}
      - {series: 'twinlog_link_unknown_lag_partitions{link="bad", job="east"}', values: 3x5}
      - {series: 'twinlog_link_unknown_lag_partitions{link="bad", job="west"}', values: 3x5}
      - {series: 'twinlog_link_unknown_lag_partitions{link="ok", job="west"}', values: 0x5}
    alert_rule_test:
      - {alertname: TwinlogLagging, eval_time: 4m45s}
      - alertname: TwinlogLagging
        eval_time: 5m
        exp_alerts:
          - exp_labels: {link: bad, severity: warning}
            exp_annotations:
              summary: A partition of link bad is 11s behind.
              description: "'twinlog status' lists the worst partitions first."
      - {alertname: TwinlogLagUnknown, eval_time: 4m45s}
      - alertname: TwinlogLagUnknown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {link: bad, severity: warning}
            exp_annotations:
              summary: The lag of 3 partitions of link bad is not known.
              description: "'twinlog status' names them."

  - name: a recovery point and a sync that grow old
    interval: 1m
    input_series:
      - {series: 'twinlog_link_recovery_point_age_seconds{link="bad", job="east"}', values: 11+60x2}
      - {series: 'twinlog_link_recovery_point_age_seconds{link="bad", job="west"}', values: 11+60x2}
      - {series: 'twinlog_link_recovery_point_age_seconds{link="ok", job="west"}', values: 10x2}
      - {series: 'twinlog_sync_success_age_seconds{link="bad", job="east", kind="topics"}', values: 121+60x2}
      - {series: 'twinlog_sync_success_age_seconds{link="bad", job="west", kind="topics"}', values: 121+60x2}
      - {series: 'twinlog_sync_success_age_seconds{link="ok", job="west", kind="topics"}', values: 120x2}
      # It has an alert of its own.
      - {series: 'twinlog_sync_success_age_seconds{link="bad", job="west", kind="witness"}', values: 121+60x2}
    alert_rule_test:
      - {alertname: TwinlogRecoveryPointOld, eval_time: 1m45s}
      - alertname: TwinlogRecoveryPointOld
        eval_time: 2m
        exp_alerts:
          - exp_labels: {link: bad, severity: critical}
            exp_annotations:
              summary: The recovery point of link bad is 2m 11s old.
              description: A failover would drop the transactions since. Look for an offline or slow partition.
      - {alertname: TwinlogSyncStale, eval_time: 1m45s}
      - alertname: TwinlogSyncStale
        eval_time: 2m
        exp_alerts:
          - exp_labels: {link: bad, kind: topics, severity: warning}
            exp_annotations:
              summary: The sync of topics on link bad last succeeded 4m 1s ago.
              description: "'twinlog status' shows its last error."

  - name: a pause that was forgotten
    interval: 1m
    input_series:
      - {series: 'twinlog_link_paused{link="bad", job="east"}', values: 1x60}
      - {series: 'twinlog_link_paused{link="bad", job="west"}', values: 1x60}
      - {series: 'twinlog_link_paused{link="ok", job="west"}', values: 1x30 0 1x28}
    alert_rule_test:
      - {alertname: TwinlogPaused, eval_time: 59m45s}
      - alertname: TwinlogPaused
        eval_time: 1h
        exp_alerts:
          - exp_labels: {link: bad, severity: warning}
            exp_annotations:
              summary: Link bad has been paused for an hour.
              description: Run 'twinlog link resume'.

  - name: two writers, and not one cluster's two drivers
    interval: 1m
    input_series:
      - {series: 'twinlog_link_writer{link="bad", job="east"}', values: 1 1}
      - {series: 'twinlog_link_writer{link="bad", job="west"}', values: 1 1}
      - {series: 'twinlog_link_writer{link="ok", job="east", instance="1"}', values: 1 1}
      - {series: 'twinlog_link_writer{link="ok", job="east", instance="2"}', values: 1 1}
      - {series: 'twinlog_link_writer{link="ok", job="west"}', values: 0 0}
    alert_rule_test:
      - {alertname: TwinlogTwoWriters, eval_time: 15s}
      - alertname: TwinlogTwoWriters
        eval_time: 30s
        exp_alerts:
          - exp_labels: {link: bad, severity: critical}
            exp_annotations:
              summary: Both clusters take the writes of link bad.
              description: An operator has vouched wrongly. Stop the clients of one cluster, and restore the line between the two.

  - name: a flip, for ten minutes, although the old writer stays at its generation
    interval: 1m
    input_series:
      - {series: 'twinlog_link_generation{link="bad", job="east"}', values: 1x20}
      - {series: 'twinlog_link_generation{link="bad", job="west"}', values: 1 1 2x18}
      - {series: 'twinlog_link_generation{link="ok", job="east"}', values: 3x20}
    alert_rule_test:
      - {alertname: TwinlogFlipped, eval_time: 1m45s}
      - alertname: TwinlogFlipped
        eval_time: 2m
        exp_alerts:
          - exp_labels: {link: bad, severity: warning}
            exp_annotations:
              summary: Link bad has flipped, to generation 2.
              description: "'twinlog history' says who ordered it, and what it lost."
      - {alertname: TwinlogFlipped, eval_time: 13m}

  - name: a cut line that also hides the writer from Prometheus advises no failover
    interval: 1m
    input_series:
      - {series: 'twinlog_link_writer{link="bad", job="west"}', values: 0x3}
      - {series: 'twinlog_problem{link="bad", job="west", code="line-cut"}', values: 1x3}
      - {series: 'twinlog_link_loss_seconds{link="bad", job="west"}', values: 20 80 140}
      - {series: 'twinlog_link_loss_seconds{link="ok", job="west"}', values: 20 1 1}
    alert_rule_test:
      - {alertname: TwinlogNoWriter, eval_time: 2m}
      - alertname: TwinlogLineCut
        eval_time: 15s
        exp_alerts:
          - exp_labels: {link: bad, severity: critical}
            exp_annotations:
              summary: The writer of link bad is alive behind a cut line.
              description: Repair the line. Do not fail over.
      - alertname: TwinlogLossHigh
        eval_time: 2m
        exp_alerts:
          - exp_labels: {link: bad, severity: critical}
            exp_annotations:
              summary: A failover of link bad would lose 2m 20s of writes.
              description: "'twinlog status' lists the worst partitions first."

  - name: a problem that will not end by itself
    interval: 1m
    input_series:
      - {series: 'twinlog_problem{link="bad", job="west", code="failover-withheld"}', values: 1 1}
      - {series: 'twinlog_problem{link="ok", job="west", code="one-replica"}', values: 1 1}
    alert_rule_test:
      - {alertname: TwinlogNeedsDecision, eval_time: 15s}
      - alertname: TwinlogNeedsDecision
        eval_time: 30s
        exp_alerts:
          - exp_labels: {link: bad, code: failover-withheld, severity: critical}
            exp_annotations:
              summary: "Link bad waits for an operator's decision: failover-withheld."
              description: Run 'twinlog check' for the choices.

  - name: a degraded link, unless briefly or for maintenance
    interval: 1m
    input_series:
      - {series: 'twinlog_link_degraded{link="bad"}', values: 1x3}
      - {series: 'twinlog_link_degraded{link="ok"}', values: 1 0 0 0}
      - {series: 'twinlog_link_degraded{link="planned"}', values: 1x3}
      - {series: 'twinlog_problem{link="planned", code="disarmed"}', values: 1x3}
    alert_rule_test:
      - alertname: TwinlogDegraded
        eval_time: 2m
        exp_alerts:
          - exp_labels: {link: bad, severity: critical}
            exp_annotations:
              summary: Link bad is degraded, so a failover would lose acknowledged writes.
              description: "'twinlog status' says why."

  - name: many short degraded periods
    interval: 1m
    input_series:
      - {series: 'twinlog_link_degraded_periods_total{link="bad"}', values: 0+1x15}
      - {series: 'twinlog_link_degraded_periods_total{link="ok"}', values: 9x7 10x7}
    alert_rule_test:
      - alertname: TwinlogDegradesOften
        eval_time: 15m
        exp_alerts:
          - exp_labels: {link: bad, severity: warning}
            exp_annotations:
              summary: Link bad keeps degrading.
              description: "'twinlog history' on the writer names the late partitions."

  - name: writes that wait
    interval: 1m
    input_series:
      - {series: 'twinlog_link_held_seconds{link="bad"}', values: 0 30 90}
      - {series: 'twinlog_link_held_seconds{link="ok"}', values: 0 1 0}
    alert_rule_test:
      - alertname: TwinlogWritesHeld
        eval_time: 90s
        exp_alerts:
          - exp_labels: {link: bad, severity: critical}
            exp_annotations:
              summary: Writes of link bad wait for the standby.
              description: "Bring the standby back, or run 'twinlog link disarm' on the writer."

  - name: a slow broker, which is not named in every sample
    interval: 30s
    input_series:
      - {series: 'twinlog_slow_broker{link="bad", broker="standby-202"}', values: 1 1 1 0 1 1 1 1 1}
      - {series: 'twinlog_slow_broker{link="ok", broker="standby-202"}', values: 1 1 0x6}
      - {series: 'twinlog_problem{link="bad", code="line-lossy"}', values: 1x8}
      - {series: 'twinlog_problem{link="bad", code="cannot-connect"}', values: 1x8}
    alert_rule_test:
      - alertname: TwinlogSlowBroker
        eval_time: 4m
        exp_alerts:
          - exp_labels: {link: bad, broker: standby-202, severity: warning}
            exp_annotations:
              summary: The broker standby-202 of link bad is slow.
              description: "'twinlog status --by broker' says why."
      - alertname: TwinlogSlowLine
        eval_time: 4m
        exp_alerts:
          - exp_labels: {link: bad, code: line-lossy, severity: warning}
            exp_annotations:
              summary: "The line of link bad delays its records: line-lossy."
              description: "'twinlog status --by broker' says between which brokers."
      - alertname: TwinlogCannotConnect
        eval_time: 2m
        exp_alerts:
          - exp_labels: {link: bad, severity: critical}
            exp_annotations:
              summary: A node of link bad is up, but new connections to it fail.
              description: "'twinlog check' names the node and the error."

  - name: a witness that keeps restarting
    interval: 1m
    input_series:
      - {series: 'twinlog_witness_uptime_seconds{job="bad"}', values: 50 9 69 9 69 9}
      - {series: 'twinlog_witness_uptime_seconds{job="ok"}', values: 900 9+60x4}
    alert_rule_test:
      - alertname: TwinlogWitnessRestarts
        eval_time: 5m
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations:
              summary: The witness keeps restarting.
              description: "Look at its log. After each restart, a failover needs your word until both clusters have reached it."
