package io.twinlog.witness;

import io.twinlog.core.Refusal;
import io.twinlog.core.link.NameFilter;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Which of the clients that TLS lets in may call the witness. A caller can stop a writer, or speak for a cluster, so a
 * signature of a trusted authority is not enough: the authority may be a whole company's.
 *
 * @param subjects null to admit only the trusted certificates themselves
 */
record Admission(@Nullable NameFilter subjects, Set<X509Certificate> trusted) {
    static final String SUBJECTS = "client.subjects";

    static Admission of(@Nullable String pattern, Set<X509Certificate> trusted) {
        return new Admission(pattern == null ? null : new NameFilter(List.of(pattern), List.of()), trusted);
    }

    /** So that a witness that would turn every broker away says so at its start. */
    void checkComplete() {
        for (X509Certificate certificate : trusted) {
            if (subjects == null && certificate.getBasicConstraints() >= 0) {
                throw new Refusal("The witness trusts the authority " + subject(certificate)
                        + ", and not all that it signs may stop a writer; set " + SUBJECTS
                        + " to a pattern for the brokers' certificates, such as CN=kafka-.*,O=Example.");
            }
        }
    }

    void check(X509Certificate client) {
        if (subjects == null ? !trusted.contains(client) : !subjects.matches(subject(client))) {
            throw new Refusal("it does not admit " + subject(client) + "; add that to its " + SUBJECTS);
        }
    }

    private static String subject(X509Certificate certificate) {
        return certificate.getSubjectX500Principal().getName();
    }
}
