package io.twinlog.lab.drill.plan;

import java.util.Locale;
import java.util.Optional;

/** Who sent or read something. The high half of a record's ID is its sender's {@link #code}. */
public record Client(Role role, int index) {
    private static final int INDEX_BITS = 24;
    private static final Role[] ROLES = Role.values();

    /** Stored by position: add new roles at the end. */
    public enum Role {
        /** Wrote a record that is not the drill's, or one whose bytes changed. */
        STRANGER,
        PRODUCER,
        LIGHT_PRODUCER,
        PROBE,
        TRANSACTOR,
        PIPELINE,
        /** Writes to one cluster's direct listeners, whatever that cluster's role. */
        DIRECT_PRODUCER,
        GROUP,
        LIGHT_GROUP,
        /** Reads one cluster's direct listeners throughout the run. */
        WATCHER,
        COMMITTED_WATCHER,
        /** Reads one cluster from the start, once the load has stopped. */
        SCANNER,
        COMMITTED_SCANNER,
        /** Stands for one cluster's quarantine export. */
        QUARANTINE,
        PLAIN_PIPELINE,
        LIBRDKAFKA_PRODUCER,
        LIBRDKAFKA_GROUP,
        LIBRDKAFKA_TRANSACTOR,
        /** Starts from {@code latest}, and never commits in half of its partitions. */
        LATEST_GROUP,
        DELETER,
        /** Stands for what one cluster's export says had crossed, and was aborted at a cut. */
        EXPORTED_BEFORE_CUT,
        /** Stands for the records that {@code lost} printed. Its index is the flip's. */
        LOST,
        /** Reads what the replay added to one cluster. */
        REPLAY_SCANNER,
        /** Commits a counter as an offset's metadata, or reads it back. */
        BOOKMARKER,
        /** Keeps a counter in a setting, a quota or the names of topics. */
        CHANGER;

        /** Whether it is a group whose reads and commits are checked. */
        public boolean isGroup() {
            return this == GROUP || this == LIGHT_GROUP || this == LIBRDKAFKA_GROUP || this == LATEST_GROUP;
        }

        public Client at(Site site) {
            return new Client(this, site.ordinal());
        }
    }

    /** How a stock group gets its partitions. */
    public enum GroupStyle {
        CLASSIC_PROTOCOL,
        CONSUMER_PROTOCOL,
        /** It assigns them itself, and every so often forgets its place and resumes from its commits. */
        RESUMING
    }

    /** What a group's member does that a plain one does not. */
    public enum Habit {
        NONE,
        /** Now and then it pauses a partition for a few seconds, with records in its buffer. */
        PAUSES,
        STATIC_ID,
        COMMITS_WITHOUT_EPOCHS
    }

    public static Client decode(int code) {
        return new Client(ROLES[code >>> INDEX_BITS], code & ((1 << INDEX_BITS) - 1));
    }

    /** The sender of a record or the owner of a transaction. */
    public static Client ownerOf(long id) {
        return decode((int) (id >>> Integer.SIZE));
    }

    /** A record or transaction ID as people read it, such as {@code producer-7#1204}. */
    public static String describe(long id) {
        return ownerOf(id) + "#" + (int) id;
    }

    public int code() {
        return role.ordinal() << INDEX_BITS | index;
    }

    public long id(int sequence) {
        return (long) code() << Integer.SIZE | sequence;
    }

    /** The cluster that this client is tied to; empty if it follows the link. */
    public Optional<Site> site() {
        return switch (role) {
            case DIRECT_PRODUCER,
                    WATCHER,
                    COMMITTED_WATCHER,
                    SCANNER,
                    COMMITTED_SCANNER,
                    QUARANTINE,
                    EXPORTED_BEFORE_CUT,
                    REPLAY_SCANNER -> Optional.of(Site.values()[index]);
            default -> Optional.empty();
        };
    }

    public boolean usesFirstTransactionProtocol() {
        return index % 2 == 1 || role == Role.LIBRDKAFKA_TRANSACTOR;
    }

    public GroupStyle groupStyle() {
        return GroupStyle.values()[index % GroupStyle.values().length];
    }

    public Habit habit() {
        return groupStyle() == GroupStyle.RESUMING
                ? Habit.NONE
                : Habit.values()[index / GroupStyle.values().length % Habit.values().length];
    }

    /** The name, with whatever sets this client apart from others in its role. */
    public String withStyle() {
        return switch (role) {
            case GROUP, LATEST_GROUP ->
                (this + " (" + groupStyle() + (habit() == Habit.NONE ? "" : ", " + habit()) + ")")
                        .toLowerCase(Locale.ROOT)
                        .replace('_', ' ');
            case TRANSACTOR, PIPELINE ->
                this + " (transaction protocol " + (usesFirstTransactionProtocol() ? 1 : 2) + ")";
            default -> toString();
        };
    }

    @Override
    public String toString() {
        String name = role.name().toLowerCase(Locale.ROOT).replace('_', '-');
        return name + "-" + site().map(Site::toString).orElse(String.valueOf(index));
    }
}
