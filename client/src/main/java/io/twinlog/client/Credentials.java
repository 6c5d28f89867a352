package io.twinlog.client;

import java.io.File;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.common.config.SslConfigs;

/**
 * The settings with which a connection was made. It keeps that login for life, and the user may be about to go. So it is
 * given up once newer settings have been seen to work, and not before, since those may be wrong.
 *
 * @param confirmed the highest version that is known to work; the first needs no trial
 */
public record Credentials(long version, AtomicLong confirmed) {
    static final Credentials UNCHANGING = new Credentials(0, new AtomicLong());

    public boolean areOnTrial() {
        return confirmed.get() < version;
    }

    public void confirm() {
        confirmed.accumulateAndGet(version, Math::max);
    }

    boolean areSuperseded() {
        return confirmed.get() > version;
    }

    /** Numbers a dialer's settings as they change. */
    static final class Versions {
        private List<?> last = List.of();
        private List<?> lastResolved = List.of();
        private Credentials current = new Credentials(0, new AtomicLong(1));

        synchronized Credentials of(Map<?, ?> settings) {
            List<?> now = state(settings);
            if (!now.equals(last)) {
                last = now;
                lastResolved = List.of();
                advance();
            }
            return current;
        }

        /** What config providers made of the settings. They may be slow, so only a new connection asks them. */
        synchronized void resolved(Map<?, ?> settings) {
            List<?> now = state(settings);
            if (!lastResolved.isEmpty() && !now.equals(lastResolved)) {
                advance();
            }
            lastResolved = now;
        }

        private void advance() {
            current = new Credentials(current.version + 1, current.confirmed);
        }

        private static List<?> state(Map<?, ?> settings) {
            Object keyStore = settings.get(SslConfigs.SSL_KEYSTORE_LOCATION_CONFIG);
            return List.of(settings, keyStore == null ? 0L : new File(keyStore.toString()).lastModified());
        }
    }
}
