package io.twinlog.agent.records;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Leader;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.time.Duration;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;

/**
 * Finds where a shadow ends for good, once its link has stopped mirroring. Its high watermark alone would not do: a new
 * leader's starts below what the standby has receipted, and a later reader might see a decision that an earlier one missed.
 */
public final class ShadowEnds {
    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    /** To the shadow's leader. */
    record FindShadowEnd(String topic, int partition, int band) implements Call<ShadowEnd> {}

    /** @param shrunk whether the shadow may have lost records since a lossless failover's verdict */
    public record ShadowEnd(long offset, boolean shrunk) {}

    /** What the shadow's leader asks before a coordinator settles by it. */
    public interface Verdict {
        /** Blocks. Returns whether the shadow may have shrunk, and the failover's report then comes to say so. */
        boolean retractIfShrunk(Link link, TopicPartition shadow);
    }

    private ShadowEnds() {}

    static void serve(Broker broker) {
        broker.calls().serve(FindShadowEnd.class, Access.NODE, (call, caller) -> answer(broker, call));
    }

    /** Blocks. Fails with {@link NoAnswer} until all of the shadow is replicated, and so can be read. */
    public static long find(Broker broker, Link link, Shadow shadow, int partition) {
        return describe(broker, link, shadow, partition).offset();
    }

    /** The same, with what its leader knows of it. */
    public static ShadowEnd describe(Broker broker, Link link, Shadow shadow, int partition) {
        String topic = shadow.topic(link.spec());
        var call = new FindShadowEnd(topic, partition, link.state().localBand());
        return broker.network().await(LogCalls.leaderOf(broker, topic, partition), call, TIMEOUT);
    }

    private static ShadowEnd answer(Broker broker, FindShadowEnd call) {
        String name = call.topic() + "-" + call.partition();
        Link link = broker.view().linkOfShadow(call.topic());
        if (link == null || link.phase().mirrors() || link.state().localBand() != call.band()) {
            throw new NoAnswer("the leader of " + name + " has yet to hear of the promotion");
        }
        Leader leader = Leader.of(broker, view -> {
                    TopicImage topic = view.image().topics().getTopic(call.topic());
                    return Stream.ofNullable(topic).toList();
                })
                .stream()
                .filter(led -> led.id().index() == call.partition())
                .findAny()
                .orElseThrow(() -> new NoAnswer(name + " is changing leaders"));
        // Waits out an append that began before the link stopped mirroring.
        leader.exclusive(() -> true, () -> {});
        long end = leader.log().logEndOffset();
        if (leader.log().highWatermark() < end || !leader.leads()) {
            throw new NoAnswer("the end of " + name + " is not replicated yet");
        }
        return new ShadowEnd(end, broker.service(Verdict.class).retractIfShrunk(link, leader.name()));
    }
}
