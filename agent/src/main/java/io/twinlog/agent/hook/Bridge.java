package io.twinlog.agent.hook;

import java.util.HashSet;
import java.util.Set;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.utility.OpenedClassReader;
import org.jspecify.annotations.Nullable;

/** Sends calls of the methods that an older Kafka lacks to the static methods of one class that stands in for them. */
final class Bridge {
    private static final int API = OpenedClassReader.ASM_API;

    private final String standIn;
    private final Set<String> methods = new HashSet<>();

    Bridge(byte[] standInClass) {
        ClassReader reader = new ClassReader(standInClass);
        standIn = reader.getClassName();
        reader.accept(
                new ClassVisitor(API) {
                    @Override
                    public @Nullable MethodVisitor visitMethod(
                            int access, String name, String descriptor, String signature, String[] thrown) {
                        methods.add(name + descriptor);
                        return null;
                    }
                },
                ClassReader.SKIP_CODE);
    }

    ClassVisitor before(ClassVisitor next) {
        return new ClassVisitor(API, next) {
            @Override
            public MethodVisitor visitMethod(
                    int access, String name, String descriptor, String signature, String[] thrown) {
                return redirecting(super.visitMethod(access, name, descriptor, signature, thrown));
            }
        };
    }

    private MethodVisitor redirecting(MethodVisitor next) {
        return new MethodVisitor(API, next) {
            @Override
            public void visitMethodInsn(int opcode, String owner, String name, String descriptor, boolean onInterface) {
                if (methods.contains(name + withReceiver(owner, descriptor))) {
                    super.visitMethodInsn(Opcodes.INVOKESTATIC, standIn, name, withReceiver(owner, descriptor), false);
                } else {
                    super.visitMethodInsn(opcode, owner, name, descriptor, onInterface);
                }
            }
        };
    }

    private static String withReceiver(String owner, String descriptor) {
        return "(L" + owner + ";" + descriptor.substring(1);
    }
}
