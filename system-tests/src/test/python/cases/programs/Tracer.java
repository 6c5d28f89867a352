import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.Instrumentation;
import java.security.ProtectionDomain;
import jdk.internal.org.objectweb.asm.ClassReader;
import jdk.internal.org.objectweb.asm.ClassVisitor;
import jdk.internal.org.objectweb.asm.ClassWriter;
import jdk.internal.org.objectweb.asm.MethodVisitor;
import jdk.internal.org.objectweb.asm.Opcodes;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A Java agent that adds a header inside every producer's {@code send}, as tracers do. */
public class Tracer implements ClassFileTransformer {
    public static void premain(String arguments, Instrumentation instrumentation) {
        instrumentation.addTransformer(new Tracer());
    }

    public static void stamp(ProducerRecord<?, ?> record) {
        record.headers().add("traceparent", new byte[1]);
        System.err.println("stamped");
    }

    @Override
    public byte[] transform(ClassLoader loader, String type, Class<?> old, ProtectionDomain domain, byte[] bytes) {
        if (!"org/apache/kafka/clients/producer/KafkaProducer".equals(type)) {
            return null;
        }
        ClassWriter writer = new ClassWriter(0);
        ClassVisitor stamping = new ClassVisitor(Opcodes.ASM8, writer) {
            @Override
            public MethodVisitor visitMethod(int access, String name, String form, String generic, String[] thrown) {
                MethodVisitor method = super.visitMethod(access, name, form, generic, thrown);
                if (name.equals("send")) {
                    method.visitVarInsn(Opcodes.ALOAD, 1);
                    method.visitMethodInsn(
                            Opcodes.INVOKESTATIC,
                            "Tracer",
                            "stamp",
                            "(Lorg/apache/kafka/clients/producer/ProducerRecord;)V",
                            false);
                }
                return method;
            }
        };
        new ClassReader(bytes).accept(stamping, 0);
        return writer.toByteArray();
    }
}
