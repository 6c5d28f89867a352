package io.twinlog.lab.sandbox;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.instrument.ClassFileTransformer;
import java.lang.instrument.IllegalClassFormatException;
import java.lang.instrument.Instrumentation;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/**
 * Starts the agent as a JVM does, offers it every class on the class path, and writes those that it changes to a jar,
 * together with {@link WovenKafka}.
 */
final class WeaveAhead {
    private static final String CLASS = ".class";

    private WeaveAhead() {}

    public static void main(String[] jar)
            throws IOException, ReflectiveOperationException, IllegalClassFormatException {
        ClassFileTransformer weaver = weaver();
        ClassLoader loader = ClassLoader.getSystemClassLoader();
        try (ZipOutputStream woven = new ZipOutputStream(Files.newOutputStream(Path.of(jar[0])))) {
            for (String name : classes()) {
                byte[] original;
                try (InputStream in = ClassLoader.getSystemResourceAsStream(name + CLASS)) {
                    original = in.readAllBytes();
                }
                byte[] changed = name.equals(WovenKafka.class.getName().replace('.', '/'))
                        ? original
                        : weaver.transform(loader, name, null, null, original);
                if (changed != null) {
                    woven.putNextEntry(new ZipEntry(name + CLASS));
                    woven.write(changed);
                }
            }
        }
    }

    private static ClassFileTransformer weaver() throws ReflectiveOperationException {
        List<ClassFileTransformer> added = new ArrayList<>();
        Object instrumentation = Proxy.newProxyInstance(
                ClassLoader.getSystemClassLoader(),
                new Class<?>[] {Instrumentation.class},
                (self, method, arguments) -> switch (method.getName()) {
                    case "addTransformer" -> added.add((ClassFileTransformer) arguments[0]);
                    case "getAllLoadedClasses" -> new Class<?>[0];
                    default -> throw new UnsupportedOperationException(method.getName());
                });
        Class.forName(WovenKafka.AGENT)
                .getMethod("premain", String.class, Instrumentation.class)
                .invoke(null, "", instrumentation);
        if (added.size() != 1) {
            throw new IllegalStateException("The agent added " + added.size() + " transformers.");
        }
        return added.get(0);
    }

    private static List<String> classes() throws IOException {
        List<String> names = new ArrayList<>();
        for (String file : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            try (ZipFile jar = new ZipFile(file)) {
                Collections.list(jar.entries()).forEach(entry -> names.add(entry.getName()));
            }
        }
        return names.stream()
                .filter(name -> name.endsWith(CLASS))
                .map(name -> name.substring(0, name.length() - CLASS.length()))
                .distinct()
                .toList();
    }
}
