package io.twinlog.cli;

import java.io.ByteArrayOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;

/** The process's standard output, which also takes text that is already UTF-8, without decoding it again. */
final class StandardOutput extends PrintWriter {
    private final OutputStream bytes;

    StandardOutput() {
        this(new FileOutputStream(FileDescriptor.out));
    }

    private StandardOutput(OutputStream bytes) {
        super(bytes, true, StandardCharsets.UTF_8);
        this.bytes = bytes;
    }

    void write(ByteArrayOutputStream text) {
        flush();
        try {
            text.writeTo(bytes);
        } catch (IOException e) {
            setError();
        }
    }
}
