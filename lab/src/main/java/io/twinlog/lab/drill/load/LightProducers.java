package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;

/** Runs many light producers on one thread. A request carries a batch for each of many partitions. */
final class LightProducers extends Worker {
    private static final int BROKER_TIMEOUT_MS = 30_000;
    private static final int REQUEST_BYTES = 4 << 20;

    private final List<LightProducer> producers;
    private int first;

    /** The next request to one broker. */
    private static final class Request {
        final Map<TopicPartition, LightProducer> senders = new HashMap<>();
        final Map<String, TopicProduceData> topics = new HashMap<>();
        int bytes;
    }

    LightProducers(Stage stage, List<Client> clients) {
        super(stage, clients.get(0));
        producers = clients.stream().map(each -> new LightProducer(stage, each)).toList();
    }

    @Override
    void work() {
        try (Wire wire = new Wire(stage, client)) {
            long producingUs = 0;
            while (stage.producing
                    || (!producers.stream().allMatch(LightProducer::idle)
                            && Clock.nowUs() - producingUs < Drain.STUCK_US)) {
                producingUs = stage.producing ? Clock.nowUs() : producingUs;
                sendDue(wire);
                wire.poll();
                ready = ready || producers.stream().allMatch(LightProducer::hasId);
            }
        } finally {
            producers.stream()
                    .filter(producer -> !producer.idle())
                    .forEach(producer -> producer.abandon(new TimeoutException("A batch was never acknowledged.")));
        }
    }

    private void sendDue(Wire wire) {
        long nowUs = Clock.nowUs();
        Map<Node, Request> requests = new HashMap<>();
        List<LightProducer> withoutId = new ArrayList<>();
        // Starting elsewhere each time keeps a producer from always losing its place in a request.
        first = (first + 97) % producers.size();
        for (int i = 0; i < producers.size(); i++) {
            LightProducer producer = producers.get((first + i) % producers.size());
            if (!producer.mayAct(nowUs)) {
                continue;
            }
            if (producer.hasId()) {
                producer.batch(nowUs).ifPresent(batch -> place(wire, requests, producer, batch));
            } else {
                withoutId.add(producer);
            }
        }
        requests.forEach((node, request) -> produce(wire, node, request));
        withoutId.forEach(producer -> wire.anyReadyNode().ifPresent(node -> askForId(wire, node, producer)));
    }

    private void place(Wire wire, Map<Node, Request> requests, LightProducer producer, LightProducer.Batch batch) {
        TopicPartition partition = stage.layout.name(batch.partition());
        Request request = wire.readyLeader(partition)
                .map(node -> requests.computeIfAbsent(node, n -> new Request()))
                .orElse(null);
        if (request != null
                && request.bytes < REQUEST_BYTES
                && request.senders.putIfAbsent(partition, producer) == null) {
            request.bytes += batch.bytes().sizeInBytes();
            request.topics
                    .computeIfAbsent(
                            partition.topic(),
                            topic -> new TopicProduceData().setName(topic).setTopicId(wire.topicId(topic)))
                    .partitionData()
                    .add(new PartitionProduceData()
                            .setIndex(partition.partition())
                            .setRecords(batch.bytes()));
            producer.waiting = true;
        }
    }

    private static void produce(Wire wire, Node node, Request request) {
        var data = new ProduceRequestData().setAcks((short) -1).setTimeoutMs(BROKER_TIMEOUT_MS);
        Map<Uuid, String> names = new HashMap<>();
        for (TopicProduceData topic : request.topics.values()) {
            data.topicData().add(topic);
            names.put(topic.topicId(), topic.name());
        }
        wire.send(node, ProduceRequest.builder(data), ProduceResponse.class, response -> {
            for (var topic :
                    response.map(r -> List.copyOf(r.data().responses())).orElse(List.of())) {
                for (var answer : topic.partitionResponses()) {
                    LightProducer producer = request.senders.remove(
                            new TopicPartition(names.getOrDefault(topic.topicId(), topic.name()), answer.index()));
                    if (producer != null && producer.answer(Errors.forCode(answer.errorCode()), answer.baseOffset())) {
                        wire.refresh();
                    }
                }
            }
            request.senders.values().forEach(producer -> producer.answer(Errors.NETWORK_EXCEPTION, -1));
        });
    }

    private static void askForId(Wire wire, Node node, LightProducer producer) {
        producer.waiting = true;
        var data = new InitProducerIdRequestData().setTransactionalId(null).setTransactionTimeoutMs(Integer.MAX_VALUE);
        wire.send(node, new InitProducerIdRequest.Builder(data), InitProducerIdResponse.class, response -> {
            producer.waiting = false;
            response.filter(r -> r.error() == Errors.NONE)
                    .ifPresentOrElse(
                            r -> producer.takeId(r.data().producerId(), r.data().producerEpoch()), producer::backOff);
        });
    }
}
