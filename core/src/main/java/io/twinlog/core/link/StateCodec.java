package io.twinlog.core.link;

import io.twinlog.core.store.Deflated;
import io.twinlog.core.store.Json;
import io.twinlog.core.store.Malformed;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Lays links and their attachments out as the settings of a broker that does not exist.
 *
 * <p>A value is JSON, {@link Deflated} if it is very long, and split into pieces that fit a metadata record: {@code v1/LINK/NAME#0}, {@code #1} and so on. The
 * link itself has the empty name.
 */
public final class StateCodec {
    /** The broker ID whose settings hold the state. */
    public static final String RESOURCE = "2147483647";

    /** Owns the attachments that belong to no link. No link can have this name. */
    public static final String CLUSTER = "_cluster";

    /** Starts the names of the notes for absent replicas, which pass to {@link #CLUSTER} when their link is deleted. */
    public static final String NOTES = "absent.";

    private static final String VERSION = "v1/";
    private static final String LINK_SUFFIX = "/#0";

    /** A record's string holds 32,767 bytes, and a character takes up to three. */
    private static final int PIECE_CHARS = 10_000;

    private StateCodec() {}

    public static List<Link> links(Map<String, String> settings) {
        List<Link> links = new ArrayList<>();
        for (String key : settings.keySet()) {
            if (!key.startsWith(VERSION) && key.matches("v\\d+/.*")) {
                throw new Malformed(Link.class, "the key " + key + " has a later format version");
            }
            if (key.startsWith(VERSION) && key.endsWith(LINK_SUFFIX)) {
                link(settings, key.substring(VERSION.length(), key.length() - LINK_SUFFIX.length()))
                        .ifPresent(links::add);
            }
        }
        links.sort(Comparator.comparing(Link::name));
        return links;
    }

    public static Optional<Link> link(Map<String, String> settings, String name) {
        return attachment(settings, name, "").map(json -> {
            Link link = Json.read(json, Link.class);
            if (link.spec() == null || link.state() == null || !name.equals(link.name())) {
                throw new Malformed(Link.class, "the entry of link " + name + " lacks its name, settings or state");
            }
            return link;
        });
    }

    public static Optional<String> attachment(Map<String, String> settings, String link, String name) {
        return pieces(settings, link, name).map(StateCodec::json);
    }

    public static String json(List<String> pieces) {
        return Deflated.json(String.join("", pieces));
    }

    /** Unlike the joined text, they are quick to compare with those of an earlier image. */
    public static Optional<List<String>> pieces(Map<String, String> settings, String link, String name) {
        List<String> pieces = new ArrayList<>();
        String piece;
        while ((piece = settings.get(key(link, name, pieces.size()))) != null) {
            pieces.add(piece);
        }
        return pieces.stream().allMatch(String::isEmpty) ? Optional.empty() : Optional.of(pieces);
    }

    /** @param path the link's name, a slash and the attachment's name */
    public static boolean hasAttachment(Map<String, String> settings, String path) {
        return settings.containsKey(VERSION + path + "#0");
    }

    public static Set<String> attachmentNames(Map<String, String> settings, String link) {
        String prefix = VERSION + link + "/";
        return settings.keySet().stream()
                .filter(key -> key.startsWith(prefix) && key.endsWith("#0") && !key.endsWith(LINK_SUFFIX))
                .map(key -> key.substring(prefix.length(), key.length() - 2))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** The settings that a commit changes. An empty value removes a setting. */
    public static Map<String, String> changes(
            Map<String, String> settings, String link, @Nullable Link next, Map<String, String> attachments) {
        Map<String, String> values = new TreeMap<>(attachments);
        values.put("", next == null ? "" : Json.write(next));
        Map<String, String> inherited = new TreeMap<>();
        for (String name : next == null ? attachmentNames(settings, link) : Set.<String>of()) {
            values.put(name, "");
            if (name.startsWith(NOTES)) {
                inherited.put(name, attachment(settings, link, name).orElseThrow());
            }
        }
        Map<String, String> changes = changes(settings, link, values);
        changes.putAll(changes(settings, CLUSTER, inherited));
        return changes;
    }

    /** The settings that change when these attachments are stored. Empty JSON removes one. */
    public static Map<String, String> changes(Map<String, String> settings, String link, Map<String, String> values) {
        Map<String, String> changes = new TreeMap<>();
        values.forEach((name, json) -> {
            String text = Deflated.ifLong(json);
            int piece = 0;
            for (int start = 0; start < text.length(); piece++) {
                int end = Math.min(text.length(), start + PIECE_CHARS);
                end -= Character.isHighSurrogate(text.charAt(end - 1)) && end < text.length() ? 1 : 0;
                changes.put(key(link, name, piece), text.substring(start, end));
                start = end;
            }
            for (; settings.containsKey(key(link, name, piece)); piece++) {
                changes.put(key(link, name, piece), "");
            }
        });
        changes.entrySet().removeIf(change -> change.getValue().equals(settings.get(change.getKey())));
        return changes;
    }

    private static String key(String link, String name, int piece) {
        return VERSION + link + "/" + name + "#" + piece;
    }
}
