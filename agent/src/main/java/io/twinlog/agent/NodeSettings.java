package io.twinlog.agent;

import io.twinlog.client.Endpoint;
import io.twinlog.client.SettingsFile;
import io.twinlog.core.Refusal;
import io.twinlog.core.readiness.SettingRule;
import io.twinlog.witness.TlsSettings;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.jspecify.annotations.Nullable;

/** The node's own settings file, which holds its secrets. It is read at each use, so they rotate without a restart. */
public final class NodeSettings {
    public static final String WEBHOOK_URL = "url";
    public static final String WEBHOOK_AUTHORIZATION = "authorization";
    public static final String FORMER_WITNESSES = "former.witnesses";

    private static final String WEBHOOK = "webhook.";
    private static final String PROTOCOL = AdminClientConfig.SECURITY_PROTOCOL_CONFIG;
    private static final List<String> LOGINS = List.of("peer.", "source.");
    private static final String INTERVAL = "mirror.interval.ms";
    private static final String KEPT = "deleted.topics.retention.ms";
    private static final String BYPASS = "bypass.slow.brokers";
    private static final String POINT = "keep.recovery.point";
    private static final String LINK = "link.id";
    private static final String MOVES = "internal.moves";
    private static final String TIERED = "internal.tiered.topics";
    private static final String RESERVE = "internal.tiered.reserve.percent";
    private static final int DEFAULT_RESERVE = 20;
    private static final String NO_LINK = "none";
    private static final Duration DEFAULT_KEPT = Duration.ofDays(7);
    private static final int DEFAULT_INTERVAL_MS = 20;
    private static final int LONGEST_INTERVAL_MS = 250;
    private static final String HOLD = "silent.region.hold.ms";
    /**
     * With 5000, default Java 4.4 producers leave a silent region in seconds, and not minutes. It is off because their close()
     * can wait for a silent standby. Turn it on where they cannot be given short timeouts. See
     * journal/calling-clients-out-of-a-silent-region.md.
     */
    private static final int DEFAULT_HOLD_MS = 0;
    /**
     * With it consumers read 5 s after a silent region's death, and not 30 or more. It is off because a lure can stall their
     * look-ups of offsets. Turn it on where they make none, as by endOffsets. See journal/bugs/lured-consumer-waits.md.
     */
    private static final String CONSUMERS = "silent.region.consumers";

    private final @Nullable Path file;
    private final Duration mirrorInterval;
    private final boolean keepsRecoveryPoint;
    private volatile @Nullable UUID expectedLink;

    private NodeSettings(@Nullable Path file) {
        this.file = file;
        String interval = under("").getOrDefault(INTERVAL, String.valueOf(DEFAULT_INTERVAL_MS));
        if (!interval.matches("[1-9][0-9]{0,2}") || Integer.parseInt(interval) > LONGEST_INTERVAL_MS) {
            throw new Refusal("The settings file %s has '%s' for %s; give a whole number from 1 to %d."
                    .formatted(file, interval, INTERVAL, LONGEST_INTERVAL_MS));
        }
        mirrorInterval = Duration.ofMillis(Integer.parseInt(interval));
        keepsRecoveryPoint = readFlag(POINT, false);
        expectedLink = readLink();
    }

    private @Nullable UUID readLink() {
        String link = under("").getOrDefault(LINK, NO_LINK);
        try {
            return link.equals(NO_LINK) ? null : UUID.fromString(link);
        } catch (IllegalArgumentException e) {
            throw new Refusal("The settings file %s has '%s' for %s; give the ID that 'twinlog link describe' shows."
                    .formatted(file, link, LINK));
        }
    }

    static NodeSettings of(@Nullable String file) {
        NodeSettings settings = new NodeSettings(file == null || file.isBlank() ? null : Path.of(file));
        settings.checkNames();
        LOGINS.forEach(settings::checkProtocol);
        settings.readHold();
        settings.readFlag(CONSUMERS, false);
        settings.checkWebhook();
        settings.deletedTopicsRetention();
        settings.readBypass();
        settings.push();
        settings.readReserve();
        return settings;
    }

    /** A misspelt security setting would otherwise mean no security. */
    private void checkNames() {
        List<String> known = Stream.concat(
                        AdminClientConfig.configNames().stream()
                                .flatMap(name -> LOGINS.stream().map(login -> login + name)),
                        Stream.concat(
                                TlsSettings.NAMES.stream().map(name -> "witness." + name),
                                Stream.of(
                                        INTERVAL,
                                        KEPT,
                                        BYPASS,
                                        POINT,
                                        LINK,
                                        MOVES,
                                        TIERED,
                                        RESERVE,
                                        PushSettings.STANDBY,
                                        PushSettings.WRITER,
                                        PushSettings.WINDOW,
                                        PushSettings.RATE,
                                        FORMER_WITNESSES,
                                        HOLD,
                                        CONSUMERS,
                                        "source." + SettingRule.EVERYONE_ALLOWED)))
                .sorted()
                .toList();
        if (file != null) {
            // A config provider's own settings have names that only it knows.
            SettingsFile.checked(
                    file,
                    Stream.concat(known.stream(), webhookNames()).toList(),
                    key -> LOGINS.stream().anyMatch(login -> key.startsWith(login + "config.providers")));
        }
    }

    /** The time between a feed's requests, as it was when the node started. */
    public Duration mirrorInterval() {
        return mirrorInterval;
    }

    /** Whether a level link keeps its recovery point however many transactions it has; as it was when the node started. */
    public boolean keepsRecoveryPoint() {
        return keepsRecoveryPoint;
    }

    /** A link that this cluster is known to have had, whatever its disks say; as it was when the node started. */
    public Optional<UUID> expectedLink() {
        return Optional.ofNullable(expectedLink);
    }

    /** For when the last link has gone: the file may have come to name that one since the start, or none. */
    public void linksEnded(Set<UUID> ended) {
        try {
            UUID link = readLink();
            if (link == null || ended.contains(link)) {
                expectedLink = null;
            }
        } catch (Refusal unreadable) {
            // In doubt the cluster stays closed.
        }
    }

    /**
     * Whether the file, as it is now, would close a backup from before the links, or says that there is none.
     *
     * @param ended the links that such a backup may know to be over
     */
    public boolean guardsBackups(Set<UUID> ended) {
        try {
            UUID link = readLink();
            return link == null ? under("").containsKey(LINK) : !ended.contains(link);
        } catch (Refusal unreadable) {
            return false;
        }
    }

    /**
     * Whether this cluster takes {@code link split}, {@code move} and {@code merge}, which move one application with no gap in
     * its protection. It is off because most of their fault runs have yet to be made, and a restore across a move has known
     * holes. Turn it on for trials, on each broker of the writer. See journal/breaking-moves.md.
     */
    public boolean movesNames() {
        return Boolean.parseBoolean(under("").get(MOVES));
    }

    /**
     * Whether a link may cover tiered topics, so that months of records have a standby. It is read once, at the start. It is off
     * because it has had no independent attack. Turn it on for trials, on every node of both clusters. See
     * journal/tiered-topics.md.
     */
    static boolean linksTieredTopics(@Nullable String file) {
        return file != null
                && !file.isBlank()
                && Boolean.parseBoolean(SettingsFile.read(Path.of(file)).get(TIERED));
    }

    /** With less than this much of a disk left, uploads wait neither for the standby nor for the recovery point. */
    public int tieredReservePercent() {
        try {
            return readReserve();
        } catch (Refusal unreadable) {
            return DEFAULT_RESERVE;
        }
    }

    private int readReserve() {
        String percent = under("").getOrDefault(RESERVE, String.valueOf(DEFAULT_RESERVE));
        if (!percent.matches("[0-9]{1,2}|100")) {
            throw new Refusal("The settings file %s has '%s' for %s; give a whole number from 0 to 100."
                    .formatted(file, percent, RESERVE));
        }
        return Integer.parseInt(percent);
    }

    /** For how long the standby keeps the sockets of a client that sends nothing. Zero, also in doubt, if it keeps none. */
    public Duration silentRegionHold() {
        try {
            return readHold();
        } catch (Refusal unreadable) {
            return Duration.ZERO;
        }
    }

    /** Whether consumers are called out of a silent region too. False in doubt. */
    public boolean callsConsumers() {
        try {
            return readFlag(CONSUMERS, false);
        } catch (Refusal unreadable) {
            return false;
        }
    }

    private Duration readHold() {
        String ms = under("").getOrDefault(HOLD, String.valueOf(DEFAULT_HOLD_MS));
        long value = ms.matches("[0-9]{1,5}") ? Long.parseLong(ms) : -1;
        if (value != 0 && (value < 3_000 || value > 60_000)) {
            throw new Refusal("The settings file %s has '%s' for %s; give 0, or a whole number from 3000 to 60000."
                    .formatted(file, ms, HOLD));
        }
        return Duration.ofMillis(value);
    }

    /** The URLs of witnesses that were replaced, whatever this cluster's disks say. */
    public Set<String> formerWitnesses() {
        return Stream.of(under("").getOrDefault(FORMER_WITNESSES, "").split(","))
                .map(String::strip)
                .filter(url -> !url.isEmpty())
                .collect(Collectors.toUnmodifiableSet());
    }

    /** How long the copy of a topic that the writer deleted is kept. */
    public Duration deletedTopicsRetention() {
        String ms = under("").getOrDefault(KEPT, String.valueOf(DEFAULT_KEPT.toMillis()));
        if (!ms.matches("[0-9]{1,15}")) {
            throw new Refusal("The settings file %s has '%s' for %s; give a whole number of milliseconds."
                    .formatted(file, ms, KEPT));
        }
        return Duration.ofMillis(Long.parseLong(ms));
    }

    /** Whether a standby may take a slow broker out of its copies' ISRs. In doubt it may not. */
    public boolean bypassesSlowBrokers() {
        try {
            return readBypass();
        } catch (Refusal unreadable) {
            return false;
        }
    }

    private boolean readBypass() {
        return readFlag(BYPASS, true);
    }

    private boolean readFlag(String name, boolean absent) {
        String value = under("").getOrDefault(name, String.valueOf(absent));
        if (!value.matches("true|false")) {
            throw new Refusal("The settings file %s has '%s' for %s; give true or false.".formatted(file, value, name));
        }
        return Boolean.parseBoolean(value);
    }

    public PushSettings push() {
        return PushSettings.of(String.valueOf(file), under(""));
    }

    /** Kafka's client would ignore the keys and the login, and send the records in the clear. */
    private void checkProtocol(String login) {
        Set<String> names = under(login).keySet();
        if (!names.contains(PROTOCOL) && names.stream().anyMatch(name -> name.matches("(ssl|sasl)\\..*"))) {
            throw new Refusal("The settings file " + file
                    + " has TLS or SASL settings for the other cluster that would not be used; set " + login + PROTOCOL
                    + ".");
        }
    }

    /** Whether calls to the other cluster could be overheard. */
    public boolean inTheClear(List<String> peerAddresses) {
        return !peer().getOrDefault(PROTOCOL, "").matches("(?i).*SSL")
                && !peerAddresses.stream()
                        .allMatch(address -> Endpoint.parse(address).isLoopback());
    }

    /** A Kafka client's settings for the other cluster. */
    public Map<String, String> peer() {
        return under("peer.");
    }

    public Map<String, String> webhook() {
        return under(WEBHOOK);
    }

    private static Stream<String> webhookNames() {
        return Stream.concat(
                        Stream.of(WEBHOOK_URL, WEBHOOK_AUTHORIZATION),
                        new ConfigDef().withClientSslSupport().names().stream())
                .map(name -> WEBHOOK + name);
    }

    private void checkWebhook() {
        String url = webhook().get(WEBHOOK_URL);
        if (url != null && !url.matches("https?://\\S+")) {
            throw new Refusal(
                    "The settings file " + file + " has no URL for webhook.url; give one that starts with https://.");
        }
    }

    /** A Kafka client's settings for the source of a migration. Without any, it is reached as the other cluster is. */
    public Map<String, String> source() {
        // These lines are mostly added while the node runs, after the checks at its start.
        checkNames();
        checkProtocol("source.");
        Map<String, String> own = under("source.");
        // The operator's word on the source's authorizer is no login.
        if (own.keySet().stream().allMatch(SettingRule.EVERYONE_ALLOWED::equals)) {
            own.putAll(peer());
        }
        return own;
    }

    public Map<String, String> witness() {
        return under("witness.");
    }

    private Map<String, String> under(String prefix) {
        Map<String, String> settings = new HashMap<>();
        if (file != null) {
            SettingsFile.read(file).forEach((key, value) -> {
                if (key.startsWith(prefix)) {
                    settings.put(key.substring(prefix.length()), value);
                }
            });
        }
        return settings;
    }
}
