package io.twinlog.lab.sandbox.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** Keeps each object as a file, so that a tiered sandbox needs nothing installed. */
public final class FolderStore extends ObjectStore {
    private Path file(String key) {
        return control().objects().resolve(key);
    }

    @Override
    void put(String key, byte[] bytes) throws IOException {
        Files.createDirectories(file(key).getParent());
        Files.move(Files.write(file(key + ".part"), bytes), file(key), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    InputStream get(String key, int from) throws IOException {
        byte[] bytes = Files.readAllBytes(file(key));
        return new ByteArrayInputStream(bytes, from, bytes.length - from);
    }

    @Override
    void deleteIfExists(String key) throws IOException {
        Files.deleteIfExists(file(key));
    }

    @Override
    public void close() {}
}
