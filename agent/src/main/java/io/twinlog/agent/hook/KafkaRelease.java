package io.twinlog.agent.hook;

import io.twinlog.core.Refusal;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.jar.asm.ClassWriter;
import net.bytebuddy.jar.asm.commons.ClassRemapper;
import net.bytebuddy.jar.asm.commons.SimpleRemapper;
import net.bytebuddy.utility.OpenedClassReader;
import org.jspecify.annotations.Nullable;

/**
 * A supported line of Kafka releases. The agent is compiled against the newest; for an older one, its own classes are
 * rewritten as they load to use the names that Kafka's classes had then.
 */
final class KafkaRelease implements ClassFileLocator {
    private static final List<String> SUPPORTED = List.of("4.3", "4.4");

    private final ClassFileLocator files = ClassFileLocator.ForClassLoader.ofSystemLoader();
    private final String version;
    private final Map<String, String> renames = new HashMap<>();

    private final Properties differences;
    private final Properties recorded;
    private final @Nullable Bridge bridge;

    private KafkaRelease(String version, String line) {
        this.version = version;
        differences = resource("io/twinlog/agent/hook/kafka-" + line + ".properties");
        recorded = resource("io/twinlog/agent/hook/hooks-" + line + ".properties");
        differences.stringPropertyNames().stream()
                .filter(key -> key.startsWith("org."))
                .forEach(now -> renames.put(
                        now.replace('.', '/'), differences.getProperty(now).replace('.', '/')));
        try {
            String standIn = differences.getProperty("bridge");
            bridge = standIn == null ? null : new Bridge(files.locate(standIn).resolve());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    String methodOf(Hook hook) {
        return differences.getProperty(hook + ".method", hook.method);
    }

    int argumentsOf(Hook hook) {
        return Integer.parseInt(differences.getProperty(hook + ".arguments", String.valueOf(hook.arguments)));
    }

    /** The method as it was when someone last read it. */
    @Nullable
    HookedMethod recorded(Hook hook) {
        String text = recorded.getProperty(hook.name());
        return text == null ? null : HookedMethod.parse(text);
    }

    /** False for a class that stands in for what another release lacks. */
    boolean uses(String type) {
        return !type.startsWith("io.twinlog.agent.older.") || type.equals(differences.getProperty("bridge"));
    }

    /** Whether a class, named with slashes, is advice that this release has other advice for. */
    boolean replaces(String type) {
        return Stream.of(Hook.values())
                .anyMatch(hook -> hook.advice.equals(type.replace('/', '.')) && !hook.advice.equals(adviceOf(hook)));
    }

    String adviceOf(Hook hook) {
        return differences.getProperty(hook + ".advice", hook.advice);
    }

    static KafkaRelease onClassPath() {
        String version = resource("kafka/kafka-version.properties").getProperty("version");
        if (version == null) {
            throw new Refusal("Kafka is not on the class path; load the agent into a Kafka broker or controller.");
        }
        return new KafkaRelease(version, lineOf(version));
    }

    /** A vendor's suffix says nothing, so that build is judged by its code, as a patch release is. */
    static String lineOf(String version) {
        return SUPPORTED.stream()
                .filter(line -> version.matches(line.replace(".", "\\.") + "\\.\\d+([-+._].+)?"))
                .findFirst()
                .orElseThrow(() -> new Refusal("Kafka " + version + " is not supported; use Apache Kafka "
                        + String.join(" or ", SUPPORTED) + "."));
    }

    private static Properties resource(String name) {
        Properties properties = new Properties();
        try (var in = ClassLoader.getSystemResourceAsStream(name)) {
            if (in != null) {
                properties.load(in);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return properties;
    }

    String version() {
        return version;
    }

    /** What a Kafka class is called in this release. Names have slashes. */
    String nameOf(String newest) {
        return renames.getOrDefault(newest, newest);
    }

    /** A class that must sit in one of Kafka's packages has a name that starts with Twinlog. */
    static boolean isOurs(String name) {
        return name.contains("/Twinlog") || (name.startsWith("io/twinlog/") && !name.startsWith("io/twinlog/shaded/"));
    }

    /** One of the agent's classes as it must be for this release; null if it needs no change. */
    byte @Nullable [] adapt(String name, byte[] original) {
        if (bridge == null
                || !isOurs(name)
                || name.startsWith("io/twinlog/agent/hook/")
                || name.startsWith("io/twinlog/core/")) {
            return null;
        }
        ClassWriter writer = new ClassWriter(0);
        new ClassReader(original)
                .accept(
                        bridge.before(
                                new ClassRemapper(writer, new SimpleRemapper(OpenedClassReader.ASM_API, renames))),
                        0);
        return writer.toByteArray();
    }

    @Override
    public Resolution locate(String name) throws IOException {
        Resolution found = files.locate(name);
        byte[] adapted = found.isResolved() ? adapt(name.replace('.', '/'), found.resolve()) : null;
        return adapted == null ? found : new Resolution.Explicit(adapted);
    }

    @Override
    public void close() {}
}
