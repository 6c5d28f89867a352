package io.twinlog.cli.quarantine;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import io.twinlog.cli.Output;
import io.twinlog.core.Futures;
import io.twinlog.core.store.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Prints records as JSON Lines. Several threads decode and encode them, and the lines keep their order. */
final class JsonLines implements AutoCloseable {
    private static final int TASK_BYTES = 256 << 10;
    private static final int THREADS = Math.min(16, Runtime.getRuntime().availableProcessors());
    private static final ObjectWriter LINE = Json.TEXT
            .copy()
            .registerModule(new SimpleModule().addSerializer(byte[].class, new QuickBase64()))
            .writerFor(LostRecord.class)
            .withRootValueSeparator("\n")
            .without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

    private final Output output;
    private final ExecutorService threads = Executors.newFixedThreadPool(THREADS);
    private final Deque<CompletableFuture<ByteArrayOutputStream>> underWay = new ArrayDeque<>();
    private List<Consumer<Consumer<LostRecord>>> task = new ArrayList<>();
    private int taskBytes;

    /** The JDK's encoder uses vector instructions, and Jackson's does not. */
    private static final class QuickBase64 extends JsonSerializer<byte[]> {
        @Override
        public void serialize(byte[] bytes, JsonGenerator json, SerializerProvider unused) throws IOException {
            byte[] text = Base64.getEncoder().encode(bytes);
            json.writeRawUTF8String(text, 0, text.length);
        }
    }

    JsonLines(Output output) {
        this.output = output;
    }

    void print(RangeReader range) {
        range.forEachBatch(batch -> {
            RangeReader.End end = range.endOf(batch);
            add(lines -> range.decode(batch, end, lines), batch.sizeInBytes());
        });
    }

    void print(LostRecord record) {
        add(lines -> lines.accept(record), 1 + record.bytes());
    }

    private void add(Consumer<Consumer<LostRecord>> source, int bytes) {
        task.add(source);
        taskBytes += bytes;
        if (taskBytes >= TASK_BYTES) {
            submit(2 * THREADS);
        }
    }

    private void submit(int mostUnderWay) {
        var sources = task;
        int bytes = taskBytes;
        task = new ArrayList<>();
        taskBytes = 0;
        underWay.add(CompletableFuture.supplyAsync(() -> encode(sources, bytes), threads));
        while (underWay.size() > mostUnderWay) {
            output.write(Futures.await(underWay.remove()));
        }
    }

    private static ByteArrayOutputStream encode(List<Consumer<Consumer<LostRecord>>> sources, int bytes) {
        ByteArrayOutputStream lines = new ByteArrayOutputStream(bytes + bytes / 3 * 2);
        try (SequenceWriter writer = LINE.writeValues(lines)) {
            sources.forEach(source -> source.accept(record -> {
                try {
                    writer.write(record);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        if (lines.size() > 0) {
            lines.write('\n');
        }
        return lines;
    }

    @Override
    public void close() {
        try {
            submit(0);
        } finally {
            threads.shutdownNow();
        }
    }
}
