package io.twinlog.cli;

import io.twinlog.client.SettingsFile;
import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import io.twinlog.core.Spelling;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.yaml.snakeyaml.DumperOptions;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.error.Mark;
import org.yaml.snakeyaml.error.MarkedYAMLException;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.Node;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.SequenceNode;
import org.yaml.snakeyaml.nodes.Tag;

/** Links as YAML. Values are read as they were typed, so that {@code off} and {@code 007} stay text. */
final class LinkFile {
    private static final int MOST_BYTES = 1_000_000;
    private static final String LINKS = "links";
    private static final String LINK = "link";
    private static final String CLUSTERS = "clusters";
    private static final String ID = "id";
    private static final List<String> LINK_KEYS = Stream.of(List.of(LINK, CLUSTERS), LinkEntry.LISTS, LinkEntry.SINGLES)
            .flatMap(List::stream)
            .toList();
    private static final List<String> CLUSTER_KEYS =
            Stream.concat(Stream.of(ID), LinkEntry.CLUSTER_KEYS.stream()).toList();

    private final Path file;

    LinkFile(Path file) {
        this.file = file;
    }

    static Map<String, Object> document(List<LinkEntry> entries) {
        return Map.of(LINKS, entries.stream().map(LinkFile::document).toList());
    }

    private static Map<String, Object> document(LinkEntry entry) {
        Map<String, Object> link = headed(LINK, entry.link(), entry.settings());
        link.put(
                CLUSTERS,
                entry.clusters().entrySet().stream()
                        .map(cluster -> headed(ID, cluster.getKey(), cluster.getValue()))
                        .toList());
        return link;
    }

    private static Map<String, Object> headed(String key, String value, Map<String, ?> rest) {
        Map<String, Object> all = new LinkedHashMap<>(Map.of(key, value));
        all.putAll(rest);
        return all;
    }

    static String text(List<LinkEntry> entries) {
        DumperOptions style = new DumperOptions();
        style.setDefaultFlowStyle(DumperOptions.FlowStyle.BLOCK);
        style.setSplitLines(false);
        style.setDereferenceAliases(true);
        return new Yaml(style).dump(document(entries));
    }

    List<LinkEntry> read() {
        Node root = parse();
        if (root == null) {
            throw wrong(null, "it is empty; start from 'twinlog link export'");
        }
        Map<String, LinkEntry> entries = new LinkedHashMap<>();
        for (Node node : items(required(root, fields(root, List.of(LINKS)), LINKS))) {
            LinkEntry entry = entry(node);
            putOnce(entries, node, entry.link(), entry);
        }
        return List.copyOf(entries.values());
    }

    private @Nullable Node parse() {
        LoaderOptions options = new LoaderOptions();
        options.setMergeOnCompose(true);
        try {
            if (Files.size(file) > MOST_BYTES) {
                throw wrong(null, "it is larger than the limit of 1 MB; check the path");
            }
            return new Yaml(options).compose(new StringReader(SettingsFile.text(file)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (MarkedYAMLException e) {
            String cause = (e.getContext() == null ? "" : e.getContext() + " ") + e.getProblem();
            throw wrong(
                    e.getProblemMark(),
                    "it is not YAML (" + cause + "); indent with spaces, and put patterns in single quotes");
        } catch (YAMLException e) {
            throw wrong(null, "it is not YAML (" + e.getMessage() + "); save it as plain text");
        }
    }

    private LinkEntry entry(Node node) {
        Map<String, Node> fields = fields(node, LINK_KEYS);
        Map<String, Object> settings = new LinkedHashMap<>();
        Map<String, Map<String, String>> clusters = new LinkedHashMap<>();
        fields.forEach((key, value) -> {
            if (LinkEntry.LISTS.contains(key)) {
                settings.put(key, texts(value));
            } else if (LinkEntry.SINGLES.contains(key)) {
                settings.put(key, scalar(value));
            } else if (key.equals(CLUSTERS)) {
                items(value).forEach(cluster -> addCluster(clusters, cluster));
            }
        });
        return new LinkEntry(scalar(required(node, fields, LINK)), settings, clusters);
    }

    private void addCluster(Map<String, Map<String, String>> clusters, Node node) {
        Map<String, Node> fields = fields(node, CLUSTER_KEYS);
        Map<String, String> cluster = new LinkedHashMap<>();
        fields.forEach((key, value) ->
                cluster.put(key, key.equals(LinkEntry.ADDRESS) ? String.join(",", texts(value)) : scalar(value)));
        cluster.remove(ID);
        putOnce(clusters, node, scalar(required(node, fields, ID)), cluster);
    }

    private Map<String, Node> fields(Node node, List<String> known) {
        if (!(node instanceof MappingNode mapping)) {
            throw wrong(node.getStartMark(), "keys belong here; begin with '" + known.get(0) + ": '");
        }
        Map<String, Node> fields = new LinkedHashMap<>();
        for (var field : mapping.getValue()) {
            String key = scalar(field.getKeyNode());
            if (!known.contains(key)) {
                throw wrong(
                        field.getKeyNode().getStartMark(),
                        "the key '%s' is unknown here; the nearest is '%s'"
                                .formatted(key, Spelling.nearest(key, known)));
            }
            putOnce(fields, field.getKeyNode(), key, field.getValueNode());
        }
        return fields;
    }

    private <V> void putOnce(Map<String, V> all, Node place, String key, V value) {
        if (all.put(key, value) != null) {
            throw wrong(place.getStartMark(), "'" + key + "' is given twice; remove one");
        }
    }

    private Node required(Node place, Map<String, Node> fields, String key) {
        Node value = fields.get(key);
        if (value == null) {
            throw wrong(place.getStartMark(), "the key '" + key + "' is missing; add it");
        }
        return value;
    }

    private static List<Node> items(Node node) {
        if (node instanceof SequenceNode sequence) {
            return sequence.getValue();
        }
        return node.getTag().equals(Tag.NULL) ? List.of() : List.of(node);
    }

    private List<String> texts(Node node) {
        return items(node).stream().map(this::scalar).toList();
    }

    private String scalar(Node node) {
        if (!(node instanceof ScalarNode scalar)) {
            throw wrong(node.getStartMark(), "one value belongs here; put a pattern in single quotes");
        }
        // A pattern with one would silently match nothing.
        if (scalar.getValue().matches("(?s).*\u00A0.*|[\u2018\u201C].*")) {
            throw wrong(node.getStartMark(), "it has a no-break space or a curly quote; retype it");
        }
        if (scalar.getValue().contains("\uFFFD")) {
            throw wrong(node.getStartMark(), "it is not UTF-8 text; save it as UTF-8");
        }
        return scalar.getValue();
    }

    private Refusal wrong(@Nullable Mark place, String what) {
        return new Refusal(
                ErrorCode.BAD_FILE,
                file + (place == null ? "" : ", line " + (place.getLine() + 1)) + ": " + what + ".");
    }
}
