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
  - pattern: 'twinlog<type=Link, name=ZeroLoss, link=([^,>]+)><>Value'
    name: twinlog_link_zero_loss
    help: 1 while a failover would lose nothing
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=Degraded, link=([^,>]+)><>Value'
    name: twinlog_link_degraded
    help: 1 while a failover of a synchronous link would need --accept-loss
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=DegradedMs, link=([^,>]+)><>Value'
    name: twinlog_link_degraded_period_seconds
    help: How long this cluster's degraded period has lasted, or 0
    type: GAUGE
    valueFactor: 0.001
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=DegradedTotalMs, link=([^,>]+)><>Value'
    name: twinlog_link_degraded_seconds_total
    help: Time in degraded periods since the broker started
    type: COUNTER
    valueFactor: 0.001
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=DegradedPeriodCount, link=([^,>]+)><>Value'
    name: twinlog_link_degraded_periods_total
    help: Degraded periods since the broker started, however short
    type: COUNTER
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=HeldRecords, link=([^,>]+)><>Value'
    name: twinlog_link_held_records
    help: Records of the link's topics whose answers wait only for the standby
    type: GAUGE
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Link, name=HeldMs, link=([^,>]+)><>Value'
    name: twinlog_link_held_seconds
    help: For how long the oldest of those has been seen waiting
    type: GAUGE
    valueFactor: 0.001
    labels: {link: "$1"}
  - pattern: 'twinlog<type=Topic, name=BytesPerSecond, link=([^,>]+), topic=([^,>]+)><>Value'
    name: twinlog_topic_bytes_per_second
    help: Bytes written on a writer, or copied on a standby
    type: GAUGE
    labels: {link: "$1", topic: "$2"}
  - pattern: 'twinlog<type=Topic, name=RecordsPerSecond, link=([^,>]+), topic=([^,>]+)><>Value'
    name: twinlog_topic_records_per_second
    help: The same in records, with transaction markers
    type: GAUGE
    labels: {link: "$1", topic: "$2"}
  - pattern: 'twinlog<type=Topic, name=LagRecords, link=([^,>]+), topic=([^,>]+)><>Value'
    name: twinlog_topic_lag_records
    help: The topic's records that the standby has yet to copy
    type: GAUGE
    labels: {link: "$1", topic: "$2"}
  - pattern: 'twinlog<type=Topic, name=MaxLagMs, link=([^,>]+), topic=([^,>]+)><>Value'
    name: twinlog_topic_max_lag_seconds
    help: Lag of the topic's worst partition
    type: GAUGE
    valueFactor: 0.001
    labels: {link: "$1", topic: "$2"}
  - pattern: 'twinlog<type=Broker, name=Slow, link=([^,>]+), broker=([^,>]+)><>Value'
    name: twinlog_slow_broker
    help: 1 while check names this broker as slow or bypassed
    type: GAUGE
    labels: {link: "$1", broker: "$2"}
  - pattern: 'twinlog<type=Wait, name=Count, link=([^,>]+), stage=([^,>]+), le=([^,>]+)><>Value'
    name: twinlog_waits_total
    help: This broker's timed waits of at most le seconds
    type: COUNTER
    labels: {link: "$1", stage: "$2", le: "$3"}
  - pattern: 'twinlog<type=Wait, name=TotalMs, link=([^,>]+), stage=([^,>]+)><>Value'
    name: twinlog_waited_seconds_total
    help: The sum of this broker's timed waits
    type: COUNTER
    valueFactor: 0.001
    labels: {link: "$1", stage: "$2"}
