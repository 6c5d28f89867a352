package io.twinlog.core.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;

/** JSON that is too long for a batch of the metadata log, as shorter text. See journal/wider-links.md. */
public final class Deflated {
    /** No link that release 0.5.1 allows has a longer value, and that release could not read it. Tests lower it. */
    public static final int LONGEST_PLAIN = Integer.getInteger("twinlog.plain.value.characters", 5_600_000);

    /** No JSON begins with it. */
    private static final String MARK = "deflate:";

    private Deflated() {}

    public static String ifLong(String json) {
        if (json.length() <= LONGEST_PLAIN) {
            return json;
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        Deflater deflater = new Deflater(Deflater.BEST_SPEED);
        try (OutputStream out = new DeflaterOutputStream(bytes, deflater)) {
            out.write(json.getBytes(UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            deflater.end();
        }
        return MARK + Base64.getEncoder().encodeToString(bytes.toByteArray());
    }

    public static String json(String stored) {
        if (!stored.startsWith(MARK)) {
            return stored;
        }
        try (InputStream in = new InflaterInputStream(
                new ByteArrayInputStream(Base64.getDecoder().decode(stored.substring(MARK.length()))))) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException | IllegalArgumentException e) {
            throw new Malformed(Deflated.class, e.getMessage());
        }
    }
}
