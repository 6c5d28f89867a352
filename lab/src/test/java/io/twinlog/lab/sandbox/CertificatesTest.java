package io.twinlog.lab.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CertificatesTest {
    private static final String PASSWORD = "a password";

    /** How DER writes the JDK's default of 10,000. */
    private static final String DEFAULT_ROUNDS = "02 02 27 10";

    @Test
    void storesOpenWithoutThousandsOfRounds(@TempDir Path dir) throws Exception {
        Certificates certificates = new Certificates(dir, PASSWORD);
        certificates.generate("east");
        certificates.trust("east", "east");

        for (Path store : List.of(dir.resolve("east.key.p12"), dir.resolve("east.trust.p12"))) {
            KeyStore opened = KeyStore.getInstance(store.toFile(), PASSWORD.toCharArray());
            assertThat(opened.getCertificate("east")).isNotNull();
            assertThat(HexFormat.ofDelimiter(" ").formatHex(Files.readAllBytes(store)))
                    .doesNotContain(DEFAULT_ROUNDS);
        }
    }
}
