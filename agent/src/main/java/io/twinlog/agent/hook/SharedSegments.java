package io.twinlog.agent.hook;

import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import io.twinlog.core.Refusal;
import java.io.File;
import java.io.IOException;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.security.ProtectionDomain;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.pool.TypePool;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.jspecify.annotations.Nullable;

/**
 * All that is woven into a node of a rehearsal's clone. Its closed segments are hard links to the standby's, and Kafka changes
 * a closed segment only by recovering or truncating it. The node stops before either.
 */
public final class SharedSegments implements ClassFileTransformer {
    /** The agent's argument on such a node. */
    public static final String ASK = "--clone";

    private static final String SEGMENT = "org.apache.kafka.storage.internals.log.LogSegment";
    private static final String[] CHANGES = {"recover", "truncateTo"};

    private final byte[] woven;

    private SharedSegments(byte[] woven) {
        this.woven = woven;
    }

    public static void guard(Instrumentation instrumentation) {
        ClassFileLocator files = ClassFileLocator.ForClassLoader.ofSystemLoader();
        TypePool types = TypePool.Default.of(files);
        var segment = types.describe(SEGMENT).resolve();
        if (segment.getDeclaredMethods().filter(namedOneOf(CHANGES)).size() != CHANGES.length) {
            throw new Refusal(
                    "This Kafka's segments cannot be guarded, so a clone could harm the standby; upgrade Twinlog.");
        }
        Advice advice = Advice.to(
                types.describe(SharedSegments.class.getName() + "$Change").resolve(), files);
        instrumentation.addTransformer(new SharedSegments(new ByteBuddy()
                .decorate(segment, files)
                .visit(advice.on(namedOneOf(CHANGES)))
                .make(types)
                .getBytes()));
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] original) {
        return SEGMENT.replace('.', '/').equals(name) ? woven : null;
    }

    public static void beforeChange(File segment) throws IOException {
        if ((Integer) Files.getAttribute(segment.toPath(), "unix:nlink") > 1) {
            throw Halt.because(new Refusal("Kafka was about to change " + segment
                    + ", which the standby shares; discard the rehearsal and start another."));
        }
    }

    static final class Change {
        @Advice.OnMethodEnter
        static void enter(@Advice.This LogSegment segment) throws IOException {
            SharedSegments.beforeChange(segment.log().file());
        }
    }
}
