package io.twinlog.agent.mirror;

import java.util.Map;
import java.util.Set;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.jar.asm.Handle;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.jar.asm.commons.ClassRemapper;
import net.bytebuddy.jar.asm.commons.SimpleRemapper;

/** Rewrites a class so that it uses {@link SimDisk} for its files. */
final class SimDiskCalls extends ClassVisitor {
    private static final String DISK = "io/twinlog/agent/mirror/SimDisk";

    /** The methods of {@code File} that only work on its name. */
    private static final Set<String> PURE = Set.of(
            "<init>",
            "equals",
            "hashCode",
            "compareTo",
            "toString",
            "toPath",
            "toURI",
            "getName",
            "getPath",
            "getParent",
            "getParentFile",
            "getAbsolutePath",
            "getAbsoluteFile",
            "isAbsolute");

    SimDiskCalls(ClassVisitor next) {
        super(
                Opcodes.ASM9,
                new ClassRemapper(
                        next,
                        new SimpleRemapper(
                                Opcodes.ASM9,
                                Map.of(
                                        "java/io/RandomAccessFile",
                                        DISK + "$RandomAccess",
                                        "java/io/FileOutputStream",
                                        DISK + "$Output"))));
    }

    /** Null for a call that touches no file. */
    private static Handle redirected(String owner, String name, String descriptor) {
        return switch (owner) {
            case "java/nio/file/Files" -> toDisk(name, descriptor);
            case "java/nio/channels/FileChannel" -> name.equals("open") ? toDisk(name, descriptor) : null;
            case "org/apache/kafka/common/utils/Utils" ->
                name.equals("delete") ? toDisk("deleteAll", descriptor) : null;
            case "java/io/File", "java/io/FileDescriptor" ->
                PURE.contains(name) ? null : toDisk(name, "(L" + owner + ";" + descriptor.substring(1));
            default -> null;
        };
    }

    private static Handle toDisk(String name, String descriptor) {
        return new Handle(Opcodes.H_INVOKESTATIC, DISK, name, descriptor, false);
    }

    @Override
    public MethodVisitor visitMethod(int access, String name, String descriptor, String signature, String[] thrown) {
        MethodVisitor body = super.visitMethod(access, name, descriptor, signature, thrown);
        return new MethodVisitor(Opcodes.ASM9, body) {
            @Override
            public void visitMethodInsn(int opcode, String owner, String called, String type, boolean onInterface) {
                Handle disk = redirected(owner, called, type);
                if (disk == null) {
                    super.visitMethodInsn(opcode, owner, called, type, onInterface);
                } else {
                    super.visitMethodInsn(Opcodes.INVOKESTATIC, DISK, disk.getName(), disk.getDesc(), false);
                }
            }

            @Override
            public void visitInvokeDynamicInsn(String called, String type, Handle bootstrap, Object... arguments) {
                Object[] changed = arguments.clone();
                for (int i = 0; i < changed.length; i++) {
                    Handle disk = changed[i] instanceof Handle to
                            ? redirected(to.getOwner(), to.getName(), to.getDesc())
                            : null;
                    changed[i] = disk == null ? changed[i] : disk;
                }
                super.visitInvokeDynamicInsn(called, type, bootstrap, changed);
            }
        };
    }
}
