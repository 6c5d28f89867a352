package io.twinlog.core.link;

import io.twinlog.core.Refusal;
import java.util.List;
import java.util.UUID;

/**
 * Names on their way from one link to another. The writer stores it with both links, whose settings stay as they were
 * until the standby has decided.
 *
 * @param otherIds the transactional IDs that further links of the listener name
 */
public record Transfer(UUID id, Stage stage, Side from, Side to, List<NameFilter> otherIds, String orderedBy) {
    public enum Stage {
        /** No transaction begins with the names. */
        DRAINING,
        /** They take no writes, commits or changes. */
        CLOSED,
        /** The standby may have decided, so only its answer or an operator's word opens them. */
        ASKED
    }

    public record Side(UUID link, String name, Members before, Members after) {
        public static Side of(LinkSpec link, Members after) {
            return new Side(link.id(), link.name(), Members.of(link), after);
        }
    }

    public Transfer at(Stage next) {
        return new Transfer(id, next, from, to, otherIds, orderedBy);
    }

    public boolean closes() {
        return stage != Stage.DRAINING;
    }

    /** Also one that only the target's new patterns would match. */
    public boolean movesTopic(String topic) {
        return !Internal.staysLocal(topic)
                && (differ(from.before.topics(), from.after.topics(), topic)
                        || differ(to.before.topics(), to.after.topics(), topic));
    }

    public boolean movesGroup(String group) {
        return differ(from.before.groups(), from.after.groups(), group);
    }

    public boolean movesId(String id) {
        return otherIds.stream().noneMatch(others -> others.matches(id))
                && has(from.before, to.before, id) != has(from.after, to.after, id);
    }

    private static boolean has(Members link, Members other, String id) {
        return link.ids().equals(NameFilter.ALL)
                ? other.ids().equals(NameFilter.ALL) || !other.ids().matches(id)
                : link.ids().matches(id);
    }

    private static boolean differ(NameFilter before, NameFilter after, String name) {
        return before.matches(name) != after.matches(name);
    }

    /** Of whatever must wait for it. */
    public Refusal inTheWay() {
        return new Refusal("Names are moving from link '" + from.name + "' to link '" + to.name
                + "'; try again in a moment. If that does not end, 'twinlog status' on the writer says why.");
    }
}
