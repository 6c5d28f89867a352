package io.twinlog;

import io.twinlog.lab.sandbox.Installation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;

/** An operator's own classes in a broker. */
public final class PlugIns {
    private PlugIns() {}

    /** Fills a folder with Kafka's jars and one that holds the class. */
    public static Path besideKafka(Class<?> plugIn, Path libs) throws IOException {
        try (Stream<Path> jars = Files.list(Installation.find().kafkaLibs())) {
            for (Path jar : jars.toList()) {
                Files.createSymbolicLink(libs.resolve(jar.getFileName()), jar.toAbsolutePath());
            }
        }
        String name = plugIn.getName().replace('.', '/') + ".class";
        try (var jar = new JarOutputStream(Files.newOutputStream(libs.resolve("plug-in.jar")));
                InputStream code = plugIn.getResourceAsStream("/" + name)) {
            jar.putNextEntry(new JarEntry(name));
            code.transferTo(jar);
        }
        return libs;
    }
}
