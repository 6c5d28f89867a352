# One cluster of a pair; see docs/kubernetes.md. For the other, change "east" to "west", and the node IDs to 200 and up.
apiVersion: kafka.strimzi.io/v1
kind: KafkaNodePool
metadata:
  name: controllers
  labels: {strimzi.io/cluster: east}
  annotations: {strimzi.io/next-node-ids: "[190-199]"}
spec:
  replicas: 3
  roles: [controller]
  storage: {type: persistent-claim, size: 20Gi}
---
apiVersion: kafka.strimzi.io/v1
kind: KafkaNodePool
metadata:
  name: brokers
  labels: {strimzi.io/cluster: east}
  annotations: {strimzi.io/next-node-ids: "[100-189]"}
spec:
  replicas: 3
  roles: [broker]
  storage: {type: persistent-claim, size: 500Gi}
---
apiVersion: kafka.strimzi.io/v1
kind: Kafka
metadata:
  name: east
spec:
  kafka:
    version: 4.4.0
    image: twinlog-kafka:0.5.1
    listeners:
      # Applications. It follows the link, as CLIENTS-9092.
      - {name: clients, port: 9092, type: loadbalancer, tls: true, authentication: {type: scram-sha-512}}
      # The other cluster's brokers, and Twinlog's commands.
      - {name: peer, port: 9094, type: loadbalancer, tls: true, authentication: {type: scram-sha-512}}
    authorization: {type: simple}
    config:
      default.replication.factor: 3
      min.insync.replicas: 2
      offsets.topic.replication.factor: 3
      transaction.state.log.replication.factor: 3
      transaction.state.log.min.isr: 2
    template:
      pod:
        volumes:
          - name: twinlog
            secret: {secretName: twinlog-agent}
      kafkaContainer:
        env:
          - name: KAFKA_OPTS
            value: -javaagent:/opt/twinlog/twinlog-agent.jar=/mnt/twinlog/twinlog.properties
        volumeMounts:
          - {name: twinlog, mountPath: /mnt/twinlog}
  entityOperator:
    topicOperator: {}
    userOperator: {}
---
apiVersion: kafka.strimzi.io/v1
kind: KafkaUser
metadata:
  name: twinlog
  labels: {strimzi.io/cluster: east}
spec:
  authentication:
    type: scram-sha-512
    password:
      valueFrom:
        secretKeyRef: {name: twinlog-agent, key: password}
  authorization:
    type: simple
    acls:
      - {resource: {type: cluster}, operations: [ClusterAction]}
      - {resource: {type: topic, name: "*"}, operations: [Read]}
---
apiVersion: kafka.strimzi.io/v1
kind: KafkaUser
metadata:
  name: operator
  labels: {strimzi.io/cluster: east}
spec:
  authentication: {type: scram-sha-512}
  authorization:
    type: simple
    acls:
      - {resource: {type: cluster}, operations: [Alter]}
      - {resource: {type: topic, name: "*"}, operations: [Read, DescribeConfigs]}
