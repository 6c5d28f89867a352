package io.twinlog.witness;

import io.twinlog.core.Refusal;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/** Notices when certificates or their passwords have been replaced. */
final class TlsWatcher {
    /** The context and the admission are null for plain HTTP. */
    record Loaded(
            String fingerprint,
            @Nullable SSLContext context,
            @Nullable Admission admission) {}

    private TlsWatcher() {}

    /** What the settings now name. It is the earlier one, by identity, if nothing has changed. */
    static Loaded load(Map<String, String> settings, @Nullable Loaded earlier) {
        try {
            TlsSettings tls = TlsSettings.from(settings).orElse(null);
            String fingerprint = tls == null ? "" : tls.fingerprint();
            return earlier != null && earlier.fingerprint().equals(fingerprint)
                    ? earlier
                    : new Loaded(fingerprint, tls == null ? null : tls.context(), tls == null ? null : tls.admission());
        } catch (IOException | GeneralSecurityException | IllegalArgumentException | KafkaException e) {
            throw new Refusal(
                    "The key store or trust store for the witness cannot be read (" + e
                            + "); check the ssl.* locations and passwords. PEM files need ssl.keystore.type=PEM or ssl.truststore.type=PEM, and a PKCS#8 key.");
        }
    }
}
