package io.twinlog.agent.hook;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import net.bytebuddy.dynamic.ClassFileLocator;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.jar.asm.FieldVisitor;
import net.bytebuddy.jar.asm.Handle;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.utility.OpenedClassReader;
import org.jspecify.annotations.Nullable;

/**
 * Finds every Kafka class, method and field that the agent uses and this Kafka lacks, without loading any. The JVM
 * would find out only at first use, which may be in a failover. The same goes for the members that it reflects on.
 */
final class Linkage {
    private static final int API = OpenedClassReader.ASM_API;

    private final ClassFileLocator files;
    private final Map<String, Optional<Set<String>>> members = new HashMap<>();
    private final Set<String> missing = new TreeSet<>();

    /** The agent's classes that keep reflected members. */
    private final Set<String> reflecting = new TreeSet<>();

    private Linkage(ClassFileLocator files) {
        this.files = files;
    }

    static Linkage with(KafkaRelease files, Predicate<String> used) {
        Linkage linkage = new Linkage(files);
        try (JarFile jar = new JarFile(Path.of(Linkage.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toURI())
                .toFile())) {
            jar.stream()
                    .map(JarEntry::getName)
                    .filter(entry -> entry.endsWith(".class")
                            && KafkaRelease.isOurs(entry)
                            && !entry.startsWith("io/twinlog/core/"))
                    .map(entry -> entry.substring(0, entry.length() - ".class".length()))
                    .filter(type -> !files.replaces(type) && used.test(type.replace('/', '.')))
                    .forEach(linkage::scan);
        } catch (IOException | URISyntaxException e) {
            throw new IllegalStateException(e);
        }
        return linkage;
    }

    Set<String> missing() {
        return missing;
    }

    /** Looks up every reflected member, which each class does as it is initialized, and returns what failed. */
    List<String> unresolved(Predicate<String> used) {
        List<String> failures = new ArrayList<>();
        for (String type : reflecting.stream().filter(used).toList()) {
            try {
                Class.forName(type, true, ClassLoader.getSystemClassLoader());
            } catch (ClassNotFoundException | LinkageError e) {
                Throwable cause = e;
                while (cause.getCause() != null) {
                    cause = cause.getCause();
                }
                failures.add("a member that " + type + " needs (" + cause + ")");
            }
        }
        return failures;
    }

    private void scan(String name) {
        MethodVisitor uses = new MethodVisitor(API) {
            @Override
            public void visitTypeInsn(int opcode, String type) {
                require(type, null);
            }

            @Override
            public void visitFieldInsn(int opcode, String owner, String field, String descriptor) {
                require(owner, field + ":" + descriptor);
            }

            @Override
            public void visitMethodInsn(
                    int opcode, String owner, String method, String descriptor, boolean onInterface) {
                require(owner, method + ":" + descriptor);
            }

            @Override
            public void visitInvokeDynamicInsn(
                    String method, String descriptor, Handle bootstrap, Object... arguments) {
                for (Object argument : arguments) {
                    if (argument instanceof Handle handle) {
                        require(handle.getOwner(), handle.getName() + ":" + handle.getDesc());
                    }
                }
            }
        };
        read(name)
                .orElseThrow()
                .accept(
                        new ClassVisitor(API) {
                            @Override
                            public @Nullable FieldVisitor visitField(
                                    int access, String field, String descriptor, String signature, Object value) {
                                if ((access & Opcodes.ACC_STATIC) != 0
                                        && descriptor.matches("Ljava/lang/(reflect|invoke)/.*")) {
                                    reflecting.add(name.replace('/', '.'));
                                }
                                return null;
                            }

                            @Override
                            public MethodVisitor visitMethod(
                                    int access, String method, String descriptor, String signature, String[] thrown) {
                                Arrays.stream(descriptor.split("[;)(]", -1))
                                        .filter(part -> part.contains("/"))
                                        .forEach(part -> require(part.substring(part.indexOf('L') + 1), null));
                                return uses;
                            }
                        },
                        ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
    }

    private void require(String owner, @Nullable String member) {
        if ((owner.startsWith("kafka/") || owner.startsWith("org/apache/kafka/")) && !KafkaRelease.isOurs(owner)) {
            Optional<Set<String>> known = membersOf(owner);
            if (known.isEmpty()) {
                missing.add(owner);
            } else if (member != null && !known.get().contains(member)) {
                missing.add(owner + "." + member);
            }
        }
    }

    /** Inherited ones too; empty if there is no such class. */
    private Optional<Set<String>> membersOf(String name) {
        Optional<Set<String>> known = members.get(name);
        if (known == null) {
            known = read(name).map(this::collect);
            members.put(name, known);
        }
        return known;
    }

    private Set<String> collect(ClassReader type) {
        Set<String> found = new HashSet<>();
        Stream.concat(Stream.ofNullable(type.getSuperName()), Stream.of(type.getInterfaces()))
                .forEach(parent -> membersOf(parent).ifPresent(found::addAll));
        type.accept(
                new ClassVisitor(API) {
                    @Override
                    public @Nullable FieldVisitor visitField(
                            int access, String name, String descriptor, String signature, Object value) {
                        add(access, name, descriptor);
                        return null;
                    }

                    @Override
                    public @Nullable MethodVisitor visitMethod(
                            int access, String name, String descriptor, String signature, String[] thrown) {
                        add(access, name, descriptor);
                        return null;
                    }

                    private void add(int access, String name, String descriptor) {
                        if ((access & Opcodes.ACC_PRIVATE) == 0) {
                            found.add(name + ":" + descriptor);
                        }
                    }
                },
                ClassReader.SKIP_CODE);
        return found;
    }

    private Optional<ClassReader> read(String name) {
        try {
            ClassFileLocator.Resolution file = files.locate(name.replace('/', '.'));
            return file.isResolved() ? Optional.of(OpenedClassReader.of(file.resolve(), true)) : Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
