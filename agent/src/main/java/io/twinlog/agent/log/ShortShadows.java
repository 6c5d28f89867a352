package io.twinlog.agent.log;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.store.Json;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * Keeps a coordinator from settling a switchover from a shadow that has lost its end. The old writer still has all
 * of it, and would give that up for the result. So the operator chooses, as for any short log.
 */
public final class ShortShadows {
    private static final String PREFIX = "short-shadow.";

    /** @param band the generation that the switchover began */
    public record Note(int band, Shadow shadow, int partition, boolean chosen) {
        /** The coordinator's own. */
        public TopicPartition log() {
            return new TopicPartition(shadow.sourceTopic(), partition);
        }

        private String key() {
            return PREFIX + log();
        }

        private Note choose() {
            return new Note(band, shadow, partition, true);
        }
    }

    private ShortShadows() {}

    /**
     * Blocks, and fails unless the coordinator may settle.
     *
     * @param whole whether its shadow reaches the point, as it may again under another leader
     */
    public static void check(Broker broker, Link link, Shadow shadow, int partition, boolean whole) {
        Note found = new Note(link.state().localBand(), shadow, partition, false);
        Note stored = broker.attachment(link.name(), found.key(), Note.class).orElse(null);
        boolean waits = !whole && isHandedOver(broker, link) && !found.choose().equals(stored);
        if (waits != found.equals(stored)) {
            Attachments.store(broker, link, Map.of(found.key(), waits ? Json.write(found) : ""));
        }
        if (waits) {
            throw new NoAnswer("the shadow of " + found.log() + " has lost records that the old writer holds");
        }
    }

    /** Whether this cluster is being promoted by a switchover, or was, so that the old writer has all that it took over. */
    public static boolean isHandedOver(Broker broker, Link link) {
        if (link.spec().synchronous()) {
            return link.state().protection().beganWithHandover();
        }
        Order order = link.state().order();
        return link.phase() == Phase.PROMOTING
                ? order != null && order.kind() == FlipReport.Kind.SWITCHOVER
                : broker.attachment(link.name(), FlipReport.KEY, FlipReport.class)
                        .filter(last ->
                                last.generation() == link.generation() && last.kind() == FlipReport.Kind.SWITCHOVER)
                        .isPresent();
    }

    public static List<Note> awaitingChoice(LinkView view, Link link) {
        return Attachments.all(view, link, PREFIX, Note.class).values().stream()
                .filter(note -> link.state().inOffice() && note.band() == link.generation() && !note.chosen())
                .toList();
    }

    /** The change of attachments that lets them settle. */
    public static Map<String, String> choosing(List<Note> notes) {
        return notes.stream().collect(Collectors.toMap(Note::key, note -> Json.write(note.choose())));
    }
}
