package io.twinlog.agent.mirror;

import io.twinlog.agent.hook.MirroringHooks;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.jar.asm.ClassWriter;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.jar.asm.Type;

/**
 * Loads Kafka and the agent once more for one simulation: with mirroring's hooks woven in, and with its clock, threads and
 * sockets led to {@link SimEdges}, and its files to {@link SimDisk}. Nothing that ships has a switch for this, or for a {@link SimWeakening}.
 */
final class SimLoader extends ClassLoader {
    private static final String EDGES = "io/twinlog/agent/mirror/SimEdges";
    private static final Set<String> CLOCK = Set.of(
            "java/lang/System.nanoTime",
            "java/lang/System.currentTimeMillis",
            "java/util/concurrent/locks/LockSupport.parkNanos");

    /** Each goes to the method of its name in {@link SimEdges}, without its receiver. */
    private static final Set<String> REPLACED = Set.of(
            "Sources.metadata",
            "Sources.call",
            "BrokerNetwork.call",
            "Broker.protocolWith",
            "Threads.workers",
            "Threads.repeat",
            "Mirror.pool",
            "ProducerNotes.commitsToComplete",
            "Feed.isAnswering");

    private static final Set<String> EMPTIED = Set.of(
            "LinkMirror.start",
            "Feed.start",
            "CopyReceipts.tend",
            "Feeds.steer",
            "Homecoming.claim",
            "ProducerNotes.testify",
            "SentPages.detach",
            "Utils.sleep",
            "RLMQuotaManager.getThrottleTimeMs",
            "RLMQuotaManager.record",
            "RemoteLogManager.lookupPositionForOffset",
            "RemoteLogManager$RLMExpirationTask.registerMetrics",
            // The simulation decides what a loss of power takes.
            "Utils.flushDir",
            "Utils.flushDirIfExists",
            "Utils.flushFileIfExists",
            "ByteBufferUnmapper.unmap",
            "KafkaMetricsGroup.newGauge",
            "KafkaMetricsGroup.removeMetric");

    private final SimWeakening weakening;
    private final BiFunction<String, byte[], byte[]> hooks;

    SimLoader(SimWeakening weakening) {
        super(SimLoader.class.getClassLoader());
        this.weakening = weakening;
        hooks = MirroringHooks.without(weakening.removed);
    }

    @Override
    protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (Stream.of("io.twinlog.", "kafka.", "org.apache.kafka.", "com.yammer.")
                .noneMatch(name::startsWith)) {
            return super.loadClass(name, resolve);
        }
        synchronized (getClassLoadingLock(name)) {
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : define(name);
        }
    }

    private Class<?> define(String name) throws ClassNotFoundException {
        String path = name.replace('.', '/');
        try (InputStream file = getParent().getResourceAsStream(path + ".class")) {
            if (file == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] bytes = rewrite(path, hooks.apply(path, file.readAllBytes()));
            return defineClass(name, bytes, 0, bytes.length);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] rewrite(String path, byte[] original) {
        String type = path.substring(path.lastIndexOf('/') + 1);
        if (type.startsWith("SimDisk")) {
            return original;
        }
        boolean own = path.startsWith("io/twinlog/");
        ClassWriter writer = new ClassWriter(ClassWriter.COMPUTE_MAXS);
        ClassVisitor visitor = new ClassVisitor(Opcodes.ASM9, new SimDiskCalls(writer)) {
            @Override
            public MethodVisitor visitMethod(
                    int access, String name, String descriptor, String signature, String[] thrown) {
                MethodVisitor body = super.visitMethod(access, name, descriptor, signature, thrown);
                String method = type + "." + name;
                if (own && REPLACED.contains(method)) {
                    delegate(body, access, name, descriptor);
                } else if (EMPTIED.contains(method) || weakening.removed.contains(method)) {
                    answer(body, descriptor, false);
                } else if (weakening.removed.contains("!" + method)) {
                    answer(body, descriptor, true);
                } else {
                    return !own || type.startsWith("Sim") ? body : withSimulatedClock(body);
                }
                body.visitMaxs(0, 0);
                return null;
            }
        };
        new ClassReader(original).accept(visitor, 0);
        return writer.toByteArray();
    }

    private static void delegate(MethodVisitor body, int access, String name, String descriptor) {
        int slot = (access & Opcodes.ACC_STATIC) == 0 ? 1 : 0;
        for (Type argument : Type.getArgumentTypes(descriptor)) {
            body.visitVarInsn(argument.getOpcode(Opcodes.ILOAD), slot);
            slot += argument.getSize();
        }
        body.visitMethodInsn(Opcodes.INVOKESTATIC, EDGES, name, descriptor, false);
        body.visitInsn(Type.getReturnType(descriptor).getOpcode(Opcodes.IRETURN));
    }

    private static void answer(MethodVisitor body, String descriptor, boolean yes) {
        Type result = Type.getReturnType(descriptor);
        switch (result.getSort()) {
            case Type.VOID -> body.visitInsn(Opcodes.NOP);
            case Type.LONG -> body.visitLdcInsn(yes ? Long.MAX_VALUE : 0L);
            case Type.OBJECT -> body.visitInsn(Opcodes.ACONST_NULL);
            default -> body.visitInsn(yes ? Opcodes.ICONST_1 : Opcodes.ICONST_0);
        }
        body.visitInsn(result.getOpcode(Opcodes.IRETURN));
    }

    private static MethodVisitor withSimulatedClock(MethodVisitor body) {
        return new MethodVisitor(Opcodes.ASM9, body) {
            @Override
            public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean onInterface) {
                super.visitMethodInsn(
                        opcode, CLOCK.contains(owner + "." + name) ? EDGES : owner, name, descriptor, onInterface);
            }
        };
    }
}
