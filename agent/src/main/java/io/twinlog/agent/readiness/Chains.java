package io.twinlog.agent.readiness;

import io.twinlog.core.readiness.Expiry;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;

/** Which certificates of a presented chain end connections when they expire. */
final class Chains {
    private Chains() {}

    /**
     * The other side goes by its own copy of an authority that it trusts. So one that was renewed in this node's trust
     * store does not count, and of a root, which only a trust store can vouch for, the presented copy is just a hint.
     */
    static List<Expiry> expiries(String use, List<Certificate> presented, List<Certificate> trusted) {
        List<X509Certificate> chain = dated(presented);
        List<Expiry> expiries = new ArrayList<>();
        for (int i = 0; i < chain.size(); i++) {
            X509Certificate certificate = chain.get(i);
            boolean authority =
                    i > 0 && !issued(chain.get(i - 1), chain.get(i - 1)) && issued(certificate, chain.get(i - 1));
            if (!authority || dated(trusted).stream().noneMatch(copy -> renews(copy, certificate))) {
                expiries.add(new Expiry(
                        certificate.getSubjectX500Principal().getName(),
                        use,
                        certificate.getNotAfter().toInstant(),
                        authority && issued(certificate, certificate)));
            }
        }
        return expiries;
    }

    private static boolean issued(X509Certificate issuer, X509Certificate certificate) {
        return issuer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal());
    }

    private static boolean renews(X509Certificate copy, X509Certificate certificate) {
        return copy.getSubjectX500Principal().equals(certificate.getSubjectX500Principal())
                && copy.getPublicKey().equals(certificate.getPublicKey())
                && copy.getNotAfter()
                        .toInstant()
                        .isAfter(certificate.getNotAfter().toInstant());
    }

    private static List<X509Certificate> dated(List<Certificate> certificates) {
        return certificates.stream()
                .filter(X509Certificate.class::isInstance)
                .map(X509Certificate.class::cast)
                .toList();
    }
}
