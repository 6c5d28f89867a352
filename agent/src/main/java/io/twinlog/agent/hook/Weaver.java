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
    private final KafkaRelease files = KafkaRelease.onClassPath();
    private final TypePool types = TypePool.Default.WithLazyResolution.of(files);
    private final Map<String, List<Hook>> hooks;

    private Weaver() {
        this(List.of(Hook.values()));
    }

    Weaver(List<Hook> woven) {
        hooks = woven.stream().collect(Collectors.groupingBy(this::target));
    }

    public static void install(Instrumentation instrumentation) {
        Weaver weaver = new Weaver();
        weaver.checkFit();
        instrumentation.addTransformer(weaver);
        for (Class<?> loaded : instrumentation.getAllLoadedClasses()) {
            if (weaver.hooks.containsKey(loaded.getName().replace('.', '/'))) {
                throw new Refusal(loaded.getName()
                        + " was loaded before the agent; put Twinlog's -javaagent first, and only once.");
            }
        }
    }

    /** Checks the Kafka on the class path without running it, and lists all that does not fit. */
    public static void main(String[] arguments) {
        try {
            Weaver weaver = new Weaver();
            weaver.misfits().forEach(System.err::println);
            weaver.checkFit();
            for (String target : weaver.hooks.keySet()) {
                weaver.weave(
                        target, weaver.files.locate(target.replace('/', '.')).resolve());
            }
            System.out.println(weaver.files.version());
        } catch (RuntimeException | java.io.IOException e) {
            System.out.println(e.getMessage());
            System.exit(1);
        }
    }

    private String target(Hook hook) {
        return files.nameOf(hook.target.replace('.', '/'));
    }

    private void checkFit() {
        List<String> misfits = misfits();
        if (!misfits.isEmpty()) {
            throw new Refusal("Kafka " + files.version() + " differs from what this Twinlog release expects in "
                    + misfits.size() + " places, first " + misfits.get(0)
                    + "; use a Kafka release that it supports, or upgrade Twinlog.");
        }
    }

    private List<String> misfits() {
        List<String> misfits = new java.util.ArrayList<>();
        for (Hook hook : Hook.values()) {
            TypePool.Resolution target = types.describe(target(hook).replace('/', '.'));
            if (!target.isResolved()
                    || target.resolve()
                                    .getDeclaredMethods()
                                    .filter(method(hook))
                                    .size()
                            != 1) {
                misfits.add("the hook on " + hook.target + "." + hook.method);
            }
        }
        misfits.addAll(Linkage.missingIn(files));
        return misfits;
    }

    private ElementMatcher.Junction<MethodDescription> method(Hook hook) {
        return hasMethodName(hook.method)
                .and(takesArguments(files.argumentsOf(hook)))
                .and(not(isBridge()));
    }

    @Override
    public byte @Nullable [] transform(
            ClassLoader loader, String name, Class<?> redefined, ProtectionDomain domain, byte[] original) {
        try {
            return name == null ? null : hooks.containsKey(name) ? weave(name, original) : files.adapt(name, original);
        } catch (RuntimeException | LinkageError e) {
            // The JVM would swallow the failure and load the class without its hooks.
            throw Agent.halt(e);
        }
    }

    private byte[] weave(String target, byte[] original) {
        String name = target.replace('/', '.');
        DynamicType.Builder<?> builder = new ByteBuddy()
                .with(TypeValidation.DISABLED)
                .with(Implementation.Context.Disabled.Factory.INSTANCE)
                .with(InstrumentedType.Factory.Default.FROZEN)
                .with(MethodGraph.Compiler.ForDeclaredMethods.INSTANCE)
                .decorate(types.describe(name).resolve(), ClassFileLocator.Simple.of(name, original));
        for (Hook hook : hooks.getOrDefault(target, List.of())) {
            builder =
                    builder.visit(Advice.to(types.describe(files.adviceOf(hook)).resolve(), files)
                            .on(method(hook)));
        }
        return builder.make(types).getBytes();
    }
}
