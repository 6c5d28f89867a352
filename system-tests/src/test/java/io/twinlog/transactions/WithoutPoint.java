package io.twinlog.transactions;

import static net.bytebuddy.matcher.ElementMatchers.named;
import static net.bytebuddy.matcher.ElementMatchers.namedOneOf;

import java.io.IOException;
import java.lang.instrument.Instrumentation;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import net.bytebuddy.agent.builder.AgentBuilder;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.implementation.FixedValue;

/** A second Java agent, which makes a failover keep every record and commit that has arrived. */
public final class WithoutPoint {
    private WithoutPoint() {}

    /** The jar has only a manifest, which names the tests' own classes. */
    static Path jarIn(Path folder) throws IOException {
        Manifest manifest = new Manifest();
        Attributes main = manifest.getMainAttributes();
        main.put(Attributes.Name.MANIFEST_VERSION, "1.0");
        main.putValue("Premain-Class", WithoutPoint.class.getName());
        main.put(Attributes.Name.CLASS_PATH, source(WithoutPoint.class) + " " + source(Advice.class));
        Path jar = folder.resolve("without-point.jar");
        new JarOutputStream(Files.newOutputStream(jar), manifest).close();
        return jar;
    }

    private static String source(Class<?> type) {
        return type.getProtectionDomain().getCodeSource().getLocation().toString();
    }

    public static void premain(String unused, Instrumentation instrumentation) {
        new AgentBuilder.Default()
                .type(named("io.twinlog.agent.point.ReplicaCoverage"))
                .transform((type, description, loader, module, domain) -> type.visit(
                                Advice.to(KeepAll.class).on(named("keepBelow")))
                        .method(namedOneOf("coversCommit", "coversEveryCommit"))
                        .intercept(FixedValue.value(true)))
                .installOn(instrumentation);
    }

    @SuppressWarnings("UnusedVariable")
    static final class KeepAll {
        @Advice.OnMethodExit
        static void exit(@Advice.Return(readOnly = false) long keepBelow, @Advice.Argument(1) Object log)
                throws ReflectiveOperationException {
            keepBelow = (Long) log.getClass().getMethod("logEndOffset").invoke(log);
        }
    }
}
