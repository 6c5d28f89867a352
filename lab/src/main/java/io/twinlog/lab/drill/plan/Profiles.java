package io.twinlog.lab.drill.plan;

import io.twinlog.client.SettingsFile;
import io.twinlog.core.Refusal;
import io.twinlog.core.Spelling;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads profiles: lines of {@code key = value} that change the profile named by {@code base}. */
public final class Profiles {
    public static final List<String> NAMES = List.of(
            "smoke",
            "demo",
            "main-job",
            "chaos",
            "chaos-small",
            "chaos-short",
            "fifty-flips",
            "torn",
            "power-loss",
            "tiered",
            "silent",
            "neighbours",
            "two-links",
            "reference",
            "reference-wide",
            "wide",
            "dozen",
            "kestrel-local",
            "kestrel",
            "kestrel-unclean",
            "kestrel-epochs",
            "kestrel-crash",
            "kestrel-stock");
    private static final String DEFAULT = "smoke";
    private static final String BASE = "base";
    private static final String MODE = "mode";
    private static final String KAFKA = "kafka.";
    private static final String AGENT = "agent.";
    private static final String OF_SECOND = SecondLink.NAME + ":";

    private final Map<String, String> values;

    private final SplittableRandom random;

    private Profiles(Map<String, String> values, long seed) {
        this.values = values;
        this.random = new SplittableRandom(~seed);
    }

    public static Profile load(String nameOrFile) {
        return load(nameOrFile, 0);
    }

    /** The seed chooses among steps that are written as {@code one|other}. */
    public static Profile load(String nameOrFile, long seed) {
        return new Profiles(values(nameOrFile), seed).build();
    }

    /** The same, on a link of this mode. */
    public static Profile load(String nameOrFile, long seed, String mode) {
        Map<String, String> values = values(nameOrFile);
        values.put(MODE, mode);
        return new Profiles(values, seed).build();
    }

    private static Map<String, String> values(String nameOrFile) {
        String name = nameOrFile.strip().toLowerCase(Locale.ROOT);
        if (NAMES.contains(name)) {
            return builtIn(name);
        }
        try {
            return valuesIn(SettingsFile.text(Path.of(nameOrFile)));
        } catch (IOException e) {
            throw new Refusal("'%s' is neither a readable file nor a profile; did you mean '%s'?"
                    .formatted(nameOrFile, Spelling.nearest(name, NAMES)));
        }
    }

    public static Profile parse(String text) {
        return new Profiles(valuesIn(text), 0).build();
    }

    private static Map<String, String> valuesIn(String text) {
        Map<String, String> lines = lines(text);
        if (lines.isEmpty()) {
            throw new Refusal("The profile sets nothing; write a line such as base = smoke.");
        }
        lines.putIfAbsent(BASE, DEFAULT);
        return withBase(lines);
    }

    private static Map<String, String> builtIn(String name) {
        try (InputStream in = Objects.requireNonNull(Profiles.class.getResourceAsStream(name + ".profile"))) {
            Map<String, String> lines = lines(new String(in.readAllBytes(), StandardCharsets.UTF_8));
            return lines.containsKey(BASE) ? withBase(lines) : lines;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Map<String, String> withBase(Map<String, String> changes) {
        Map<String, String> merged = builtIn(choose("base profile", changes.getOrDefault(BASE, DEFAULT), NAMES));
        merged.put(BASE, "");
        changes.keySet().stream()
                .filter(key -> !key.startsWith(KAFKA) && !key.startsWith(AGENT))
                .forEach(key -> choose("key", key, merged.keySet()));
        merged.putAll(changes);
        return merged;
    }

    private static Map<String, String> lines(String text) {
        Map<String, String> values = new TreeMap<>();
        for (String line : text.replace("\uFEFF", "")
                .lines()
                .map(l -> l.replaceFirst("(^|\\s)#.*", "").strip())
                .toList()) {
            if (line.isEmpty()) {
                continue;
            }
            String[] parts = line.split("\\s*[=:]\\s*", 2);
            if (parts.length < 2) {
                throw new Refusal("The profile line '" + line + "' has no value; write it as key = value.");
            }
            String key = parts[0].toLowerCase(Locale.ROOT);
            key = key.startsWith(KAFKA) || key.startsWith(AGENT) ? key : key.replaceAll("[-.\\s]+", "_");
            if (values.put(key, parts[1]) != null) {
                throw new Refusal("The profile sets '" + key + "' twice; keep one of the lines.");
            }
        }
        return values;
    }

    private static String choose(String what, String given, Collection<String> known) {
        String word = given.strip().toLowerCase(Locale.ROOT);
        if (!known.contains(word)) {
            throw new Refusal("A profile has no %s '%s'; did you mean '%s'?"
                    .formatted(what, given, Spelling.nearest(word, known)));
        }
        return word;
    }

    public static Step step(String name) {
        return constant("step", name, Step.values());
    }

    private static <E> E constant(String what, String name, E[] all) {
        List<String> names = Arrays.stream(all).map(String::valueOf).toList();
        return all[names.indexOf(choose(what, name.replace('_', '-'), names))];
    }

    private Profile build() {
        return new Profile(
                word("prefix"),
                number("brokers"),
                number("controllers"),
                word("heap"),
                flag("full_speed"),
                flag("secured"),
                number("rtt_ms"),
                number("internal_partitions"),
                number("partitions"),
                number("topics"),
                number("producers"),
                number("stock_producers"),
                number("groups"),
                number("stock_groups"),
                number("open_transactions"),
                number("transaction_ms"),
                number("probe_ms"),
                number("load_processes"),
                number("rate_mb_s"),
                number("records_per_s"),
                number("retention_s"),
                number("warmup_s"),
                number("steady_s"),
                number("settle_s"),
                number("away_s"),
                steps(),
                flag("faults_in_flips"),
                words("fault_kinds")
                        .map(name -> constant("fault kind", name, FaultKind.values()))
                        .toList(),
                words("fault_moments")
                        .map(name -> constant("fault moment", name, Moment.values()))
                        .toList(),
                values.getOrDefault("kafka_libs", ""),
                values.getOrDefault("libfaketime", ""),
                values.getOrDefault("librdkafka_python", ""),
                flag("latest_groups"),
                flag("deletions"),
                flag("replay"),
                flag("compacted"),
                flag("tiered"),
                number("tiered_segment_ms"),
                flag("watch_growth"),
                flag("short_timeouts"),
                choose(MODE, word(MODE), List.of("sync", "async")).equals("sync"),
                flag("assume_lossless"),
                flag("neighbours"),
                flag("changes"),
                secondLink(),
                Arrays.stream(values.getOrDefault("jvm_options", "").split("\\s+"))
                        .filter(option -> !option.isEmpty())
                        .toList(),
                prefixed(KAFKA),
                prefixed(AGENT));
    }

    private @Nullable SecondLink secondLink() {
        String mode = choose("second_link value", word("second_link"), List.of("none", "sync", "async"));
        List<String> words = stepWords().toList();
        Set<Integer> its = IntStream.range(0, words.size())
                .filter(place -> words.get(place).startsWith(OF_SECOND))
                .boxed()
                .collect(Collectors.toSet());
        if (mode.equals("none") && !its.isEmpty()) {
            throw new Refusal("The profile has a step of a second link; add second_link = sync or async.");
        }
        return mode.equals("none") ? null : new SecondLink(mode.equals("sync"), its);
    }

    private Stream<String> stepWords() {
        return Collections.nCopies(number("rounds"), "steps").stream().flatMap(this::words);
    }

    private List<Step> steps() {
        return stepWords()
                .map(word -> word.startsWith(OF_SECOND) ? word.substring(OF_SECOND.length()) : word)
                .map(choices -> Arrays.stream(choices.split("\\|", -1))
                        .map(Profiles::step)
                        .toList())
                .map(choices -> choices.get(random.nextInt(choices.size())))
                .toList();
    }

    private Stream<String> words(String key) {
        return Arrays.stream(word(key).replaceAll("\\s*\\|\\s*", "|").split("[,\\s]+"))
                .filter(name -> !name.isEmpty());
    }

    private String word(String key) {
        return Objects.requireNonNull(values.get(key), key).toLowerCase(Locale.ROOT);
    }

    private boolean flag(String key) {
        return choose(key + " value", word(key), List.of("true", "false")).equals("true");
    }

    private int number(String key) {
        if (!word(key).matches("\\d{1,9}|\\d{1,3}([,_]\\d{3}){1,2}")) {
            throw new Refusal("The profile gives '%s' for %s; write a whole number.".formatted(values.get(key), key));
        }
        return Integer.parseInt(word(key).replaceAll("[,_]", ""));
    }

    private Map<String, String> prefixed(String prefix) {
        return values.entrySet().stream()
                .filter(entry -> entry.getKey().startsWith(prefix))
                .collect(Collectors.toMap(entry -> entry.getKey().substring(prefix.length()), Map.Entry::getValue));
    }
}
