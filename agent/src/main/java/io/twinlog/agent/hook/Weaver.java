package io.twinlog.agent.hook;

import static net.bytebuddy.matcher.ElementMatchers.hasMethodName;
import static net.bytebuddy.matcher.ElementMatchers.isBridge;
import static net.bytebuddy.matcher.ElementMatchers.not;
import static net.bytebuddy.matcher.ElementMatchers.takesArguments;

import io.twinlog.agent.Agent;
import io.twinlog.core.Refusal;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import net.bytebuddy.ByteBuddy;
import net.bytebuddy.asm.Advice;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.dynamic.DynamicType;
import net.bytebuddy.dynamic.scaffold.InstrumentedType;
import net.bytebuddy.dynamic.scaffold.MethodGraph;
import net.bytebuddy.dynamic.scaffold.TypeValidation;
import net.bytebuddy.implementation.Implementation;
import net.bytebuddy.matcher.ElementMatcher;
import net.bytebuddy.pool.TypePool;
import org.jspecify.annotations.Nullable;

/** Weaves the hooks into Kafka's classes as they load. A hook that does not fit stops the node. */
public final class Weaver implements ClassFileTransformer {
    private final ClassFileLocator files = ClassFileLocator.ForClassLoader.ofSystemLoader();
    private final TypePool types = TypePool.Default.WithLazyResolution.of(files);
    private final Map<String, List<Hook>> hooks =
            Arrays.stream(Hook.values()).collect(Collectors.groupingBy(hook -> hook.target.replace('.', '/')));

    private Weaver() {}

    public static void install(Instrumentation instrumentation) {
        Weaver weaver = new Weaver();
        for (Hook hook : Hook.values()) {
            weaver.checkFits(hook);
        }
        instrumentation.addTransformer(weaver);
        for (Class<?> loaded : instrumentation.getAllLoadedClasses()) {
            if (weaver.hooks.containsKey(loaded.getName().replace('.', '/'))) {
                throw new Refusal(loaded.getName()
                        + " was loaded before the agent; put Twinlog's -javaagent first, and only once.");
            }
        }
    }

    private void checkFits(Hook hook) {
        TypePool.Resolution target = types.describe(hook.target);
        int matches = target.isResolved()
                ? target.resolve().getDeclaredMethods().filter(method(hook)).size()
                : 0;
        if (matches != 1) {
            throw new Refusal("The hook " + hook + " found " + matches + " methods " + hook.target + "." + hook.method
                    + " in this Kafka; use a Kafka version that this Twinlog release supports.");
        }
    }

    private static ElementMatcher.Junction<MethodDescription> method(Hook hook) {
        return hasMethodName(hook.method).and(takesArguments(hook.arguments)).and(not(isBridge()));
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] original) {
        List<Hook> matching = name == null ? null : hooks.get(name);
        if (matching == null) {
            return null;
        }
        try {
            return weave(name.replace('/', '.'), original, matching);
        } catch (RuntimeException | LinkageError e) {
            // The JVM would swallow the failure and load the class without its hooks.
            throw Agent.halt(e);
        }
    }

    private byte[] weave(String name, byte[] original, List<Hook> matching) {
        DynamicType.Builder<?> builder = new ByteBuddy()
                .with(TypeValidation.DISABLED)
                .with(Implementation.Context.Disabled.Factory.INSTANCE)
                .with(InstrumentedType.Factory.Default.FROZEN)
                .with(MethodGraph.Compiler.ForDeclaredMethods.INSTANCE)
                .decorate(types.describe(name).resolve(), ClassFileLocator.Simple.of(name, original));
        for (Hook hook : matching) {
            builder = builder.visit(
                    Advice.to(types.describe(hook.advice).resolve(), files).on(method(hook)));
        }
        return builder.make(types).getBytes();
    }
}
