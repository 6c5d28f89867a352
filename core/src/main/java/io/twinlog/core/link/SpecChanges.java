package io.twinlog.core.link;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.List;

/** Says how a link's settings differ, by their names in {@code link describe --json}. */
public final class SpecChanges {
    private SpecChanges() {}

    public static List<String> between(LinkSpec before, LinkSpec after) {
        List<String> changes = new ArrayList<>();
        compare("", tree(before), tree(after.withEarlier(before.earlier(), before.earlierGroups())), changes);
        return changes;
    }

    private static JsonNode tree(LinkSpec spec) {
        return Json.TEXT.<ObjectNode>valueToTree(spec).set("transactional_ids", Json.TEXT.valueToTree(spec.ids()));
    }

    /** For the history. */
    public static String summary(LinkSpec before, LinkSpec after, String orderedBy) {
        List<String> changes = between(before, after);
        return orderedBy + " changed "
                + (changes.isEmpty() ? "where the other cluster reaches the witness" : String.join("; ", changes))
                + ".";
    }

    private static void compare(String name, JsonNode before, JsonNode after, List<String> changes) {
        if (before.isObject() && after.isObject()) {
            after.fieldNames()
                    .forEachRemaining(field -> compare(
                            name.isEmpty() ? field : name + "." + field,
                            before.path(field),
                            after.path(field),
                            changes));
        } else if (!before.equals(after)) {
            changes.add(name + " from " + before + " to " + after);
        }
    }
}
