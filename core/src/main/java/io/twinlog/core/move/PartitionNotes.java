package io.twinlog.core.move;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.link.Uncompared;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Deletion;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** What becomes of a link's attachments on single partitions when their topics go to another link. */
public final class PartitionNotes {
    /** Each of these lists some partitions, and has a name of no meaning. */
    private static final List<String> LISTS =
            List.of("standing.", "elected.", "dropped.", "dropped-markers.", "rewinds.", "lost-marks.");

    /** Each of these is about one partition, whose topic's ID is in its name. */
    private static final List<String> SINGLE = List.of("start.", "withheld.", "refill.");

    /** These end by themselves. Each reason completes "since ...". */
    private static final Map<String, String> OF_A_TOPIC = Map.of(
            "refill.",
            "one of the topics is being copied again; wait until 'twinlog check' on the standby passes",
            "reset.",
            "one of the topics is being reset; wait until 'twinlog check' on the standby passes",
            Deletion.PREFIX,
            "one of the topics is being deleted; try again in a moment");

    private static final Map<String, String> OF_THE_LINK = Map.of(
            "power-loss.",
            "a broker of the standby has lost power; wait until its copies have caught up",
            Uncompared.KEY,
            "added topics have yet to be compared; wait until 'twinlog check' on the standby passes",
            Uncompared.UNJOINED,
            "added topics have yet to join the recovery point; wait until 'twinlog check' on the standby passes");

    private PartitionNotes() {}

    /** Why those topics cannot leave a link that has these attachments. */
    public static Optional<String> obstacle(Set<String> names, Set<UUID> topics) {
        for (String name : names) {
            Map<String, String> rules = isAbout(name, topics) ? OF_A_TOPIC : OF_THE_LINK;
            for (Map.Entry<String, String> rule : rules.entrySet()) {
                if (name.startsWith(rule.getKey())) {
                    return Optional.of(rule.getValue());
                }
            }
        }
        return Optional.empty();
    }

    /** The attachments that the topics' next link gets. The first keeps its own, as it does those of a deleted topic. */
    public static Map<String, String> carried(
            Map<String, String> settings, String link, Set<UUID> topics, Supplier<UUID> randomIds) {
        Function<String, String> read =
                name -> StateCodec.attachment(settings, link, name).orElseThrow();
        Set<String> ids = topics.stream().map(UUID::toString).collect(Collectors.toSet());
        Map<String, String> carried = new TreeMap<>();
        for (String name : StateCodec.attachmentNames(settings, link)) {
            if (SINGLE.stream().anyMatch(name::startsWith) && isAbout(name, topics)) {
                carried.put(name, read.apply(name));
            } else if (LISTS.stream().anyMatch(name::startsWith)) {
                JsonNode note = Json.read(read.apply(name), JsonNode.class);
                if (keepOnly(note, ids)) {
                    // The driver folds the standby's past suffixes again, and numbers those itself.
                    carried.put(
                            name.startsWith("dropped.past.") ? "dropped." + randomIds.get() : name + ".moved",
                            Json.write(note));
                }
            }
        }
        return carried;
    }

    private static boolean isAbout(String name, Set<UUID> topics) {
        return topics.stream().anyMatch(topic -> name.contains(topic.toString()));
    }

    /** Takes the other topics' entries out of a note's lists, and returns whether any is left. */
    private static boolean keepOnly(JsonNode note, Set<String> topics) {
        boolean any = false;
        for (JsonNode field : note) {
            if (field instanceof ArrayNode entries) {
                for (int index = entries.size() - 1; index >= 0; index--) {
                    if (entries.get(index).findValuesAsText("topic").stream().noneMatch(topics::contains)) {
                        entries.remove(index);
                    }
                }
                any |= !entries.isEmpty();
            }
        }
        return any;
    }
}
