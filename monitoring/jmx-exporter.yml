# Rules for the Prometheus JMX exporter. Add them to the rules that your brokers already have.
rules:
  - pattern: 'twinlog<type=Link, name=Writer, link=([^,>]+)><>Value'
    name: twinlog_link_writer
    help: 1 while this cluster takes the link's writes, under a lease
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=Standby, link=([^,>]+)><>Value'
    name: twinlog_link_standby
    help: 1 while this cluster is the standby
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=Generation, link=([^,>]+)><>Value'
    name: twinlog_link_generation
    help: Raised at each flip
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=Promotable, link=([^,>]+)><>Value'
    name: twinlog_link_promotable
    help: 1 while this cluster can be promoted
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=Paused, link=([^,>]+)><>Value'
    name: twinlog_link_paused
    help: 1 while mirroring is paused
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=PartitionCount, link=([^,>]+)><>Value'
    name: twinlog_link_partitions
    help: Partitions in the link
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=LossMs, link=([^,>]+)><>Value'
    name: twinlog_link_loss_seconds
    help: The most that a failover would lose now
    type: GAUGE
    valueFactor: 0.001
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=SafeOffsetsAgeMs, link=([^,>]+)><>Value'
    name: twinlog_link_safe_offsets_age_seconds
    help: A failover keeps the offset commits that are older than this
    type: GAUGE
    valueFactor: 0.001
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=LagRecords, link=([^,>]+)><>Value'
    name: twinlog_link_lag_records
    help: Records that the standby has yet to copy
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=MaxLagMs, link=([^,>]+)><>Value'
    name: twinlog_link_max_lag_seconds
    help: Lag of the worst partition
    type: GAUGE
    valueFactor: 0.001
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=UnknownLagPartitionCount, link=([^,>]+)><>Value'
    name: twinlog_link_unknown_lag_partitions
    help: Partitions whose lag is not known
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=RecoveryPointAgeMs, link=([^,>]+)><>Value'
    name: twinlog_link_recovery_point_age_seconds
    help: Age of the usable recovery point
    type: GAUGE
    valueFactor: 0.001
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=RecordsAtRisk, link=([^,>]+)><>Value'
    name: twinlog_link_records_at_risk
    help: Copied records that a failover would cut now
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=UnprotectedTopicCount, link=([^,>]+)><>Value'
    name: twinlog_link_unprotected_topics
    help: Topics that are not yet in the recovery point
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=BlockingProblemCount, link=([^,>]+)><>Value'
    name: twinlog_link_blocking_problems
    help: Problems that make check fail
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Sync, name=SuccessAgeMs, link=([^,>]+), kind=([^,>]+)><>Value'
    name: twinlog_sync_success_age_seconds
    help: Time since this kind of sync last succeeded
    type: GAUGE
    valueFactor: 0.001
    labels: {link: "$1", kind: "$2"}
  - pattern: 'twinlog<type=Sync, name=Failing, link=([^,>]+), kind=([^,>]+)><>Value'
    name: twinlog_sync_failing
    help: 1 if its last attempt failed
    type: GAUGE
    labels: {link: "$1", kind: "$2"}
  - pattern: 'twinlog<type=Problem, name=Present, link=([^,>]+), code=([^,>]+)><>Value'
    name: twinlog_problem
    help: 1 for each problem that status names
    type: GAUGE
    labels: {link: "$1", code: "$2"}
