package io.twinlog.agent.readiness;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.report.Problem;
import java.io.IOException;
import java.io.InputStream;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The authorities were renewed with their keys. The old copies end in 2021, the leaf in 2030, and the new ones in 2040. */
class ChainsTest {
    private static final Instant NOW = Instant.parse("2025-01-01T00:00:00Z");

    @Test
    void anExpiredCopyOfARenewedAuthorityIsNoProblem() throws Exception {
        assertThat(problems(NOW, read("leaf", "middle-new", "root-old"), read("root-new")))
                .isEmpty();
        assertThat(problems(NOW, read("leaf", "middle-old"), read("middle-new")))
                .isEmpty();
    }

    @Test
    void anExpiredRootThatOthersMayHaveRenewedOnlyWarns() throws Exception {
        assertThat(problems(NOW, read("leaf", "middle-new", "root-old"), read()))
                .map(Problem::blocking)
                .containsExactly(false);
    }

    @Test
    void anExpiredLeafOrIntermediateBlocks() throws Exception {
        assertThat(problems(NOW, read("leaf", "middle-old", "root-new"), read("root-new")))
                .map(Problem::blocking)
                .containsExactly(true);
        assertThat(problems(Instant.parse("2035-01-01T00:00:00Z"), read("leaf", "middle-new"), read("root-new")))
                .map(Problem::blocking)
                .containsExactly(true);
        assertThat(problems(NOW, read("root-old"), read("root-new")))
                .map(Problem::blocking)
                .containsExactly(true);
    }

    private static List<Problem> problems(Instant now, List<Certificate> presented, List<Certificate> trusted) {
        return Chains.expiries("of a listener", presented, trusted).stream()
                .flatMap(expiry -> expiry.problem(now).stream())
                .toList();
    }

    private static List<Certificate> read(String... names) throws CertificateException, IOException {
        List<Certificate> certificates = new ArrayList<>();
        for (String name : names) {
            try (InputStream text = ChainsTest.class.getResourceAsStream("/certificates/" + name + ".crt")) {
                certificates.add(CertificateFactory.getInstance("X.509").generateCertificate(text));
            }
        }
        return certificates;
    }
}
