package io.twinlog.agent.hook;

import java.util.HexFormat;
import java.util.zip.CRC32;
import net.bytebuddy.description.method.MethodDescription;
import net.bytebuddy.jar.asm.ClassReader;
import net.bytebuddy.jar.asm.ClassVisitor;
import net.bytebuddy.jar.asm.ClassWriter;
import net.bytebuddy.jar.asm.MethodVisitor;
import net.bytebuddy.jar.asm.Opcodes;
import net.bytebuddy.utility.OpenedClassReader;
import org.jspecify.annotations.Nullable;

/**
 * A hooked method as one Kafka release has it.
 *
 * @param fingerprint of its instructions and those of its lambdas, without line numbers
 */
record HookedMethod(String descriptor, String fingerprint) {
    static HookedMethod of(MethodDescription method, byte[] owner) {
        String lambdas = "$" + (method.isConstructor() ? "new" : method.getName()) + "$";
        ClassWriter alone = new ClassWriter(0);
        alone.visit(Opcodes.V17, 0, "Hooked", null, "java/lang/Object", null);
        ClassVisitor filter = new ClassVisitor(OpenedClassReader.ASM_API) {
            @Override
            public @Nullable MethodVisitor visitMethod(
                    int access, String name, String descriptor, String signature, String[] thrown) {
                boolean hooked = name.equals(method.getInternalName()) && descriptor.equals(method.getDescriptor());
                return hooked || name.contains(lambdas)
                        ? alone.visitMethod(access, name, descriptor, null, null)
                        : null;
            }
        };
        OpenedClassReader.of(owner, true).accept(filter, ClassReader.SKIP_DEBUG | ClassReader.SKIP_FRAMES);
        CRC32 checksum = new CRC32();
        checksum.update(alone.toByteArray());
        return new HookedMethod(method.getDescriptor(), HexFormat.of().toHexDigits((int) checksum.getValue()));
    }

    static HookedMethod parse(String text) {
        String[] parts = text.split(" ", 2);
        return new HookedMethod(parts[1], parts[0]);
    }

    String text() {
        return fingerprint + " " + descriptor;
    }
}
