package io.twinlog.witness;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.ProtocolVersion.AskVersion;
import io.twinlog.core.call.Reply;
import io.twinlog.core.store.Packet;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.security.cert.Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;

/** Calls a witness as a broker that has just started would: with a new connection, and a whole handshake. */
public final class WitnessProbe {
    private static final int MAX_ANSWER_BYTES = 1 << 16;

    private WitnessProbe() {}

    /** Blocks, and returns the certificates that the witness presented. */
    public static List<Certificate> call(Map<String, String> settings, String url, Duration timeout) {
        SSLContext tls = TlsWatcher.load(settings, null).context();
        try {
            var http = (HttpURLConnection) WitnessClient.callUri(url).toURL().openConnection(Proxy.NO_PROXY);
            try {
                if (http instanceof HttpsURLConnection https && tls != null) {
                    https.setSSLSocketFactory(tls.getSocketFactory());
                }
                return exchange(http, timeout);
            } finally {
                http.disconnect();
            }
        } catch (IOException e) {
            throw new NoAnswer(Futures.message(e));
        }
    }

    private static List<Certificate> exchange(HttpURLConnection http, Duration timeout) throws IOException {
        http.setConnectTimeout((int) timeout.toMillis());
        http.setReadTimeout((int) timeout.toMillis());
        http.setInstanceFollowRedirects(false);
        http.setDoOutput(true);
        AskVersion call = new AskVersion();
        http.getOutputStream().write(Packet.write(Envelope.of(call, timeout, null)));
        List<Certificate> presented =
                http instanceof HttpsURLConnection https ? List.of(https.getServerCertificates()) : List.of();
        Packet.read(http.getInputStream().readNBytes(MAX_ANSWER_BYTES), Reply.class)
                .open(call);
        return presented;
    }
}
