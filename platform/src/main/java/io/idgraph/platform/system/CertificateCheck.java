package io.idgraph.platform.system;

import io.idgraph.platform.Problem;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What is wrong, or soon will be, with the certificates that a node uses. */
public final class CertificateCheck {
    private static final Duration NOTICE = Duration.ofDays(30);
    private static final String REMEDY = "Run 'idgraph credentials' where ca.key is, and copy the result here";

    private final X509Certificate node;
    private final @Nullable X509Certificate authority;

    private final boolean foreign;

    /** @param chain the node's certificate, and then any intermediate ones */
    CertificateCheck(List<X509Certificate> chain, List<X509Certificate> authorities) {
        this.node = chain.getFirst();
        this.authority = authorities.stream()
                .filter(signer -> hasSigned(signer, node))
                .findFirst()
                .orElse(null);
        this.foreign = authority == null && !authorities.isEmpty() && chain.size() == 1;
    }

    /** When the node's certificate ends, or its authority's if that is sooner. */
    public Instant expiry() {
        Instant own = node.getNotAfter().toInstant();
        return authority == null
                ? own
                : Collections.min(List.of(own, authority.getNotAfter().toInstant()));
    }

    public List<Problem> problems(Instant now) {
        Instant expiry = expiry();
        String trouble;
        if (foreign) {
            trouble = "its certificate was not signed by the authority in its ca.crt. " + REMEDY;
        } else if (now.plus(NOTICE).isBefore(expiry)) {
            return List.of();
        } else if (expiry.equals(node.getNotAfter().toInstant())) {
            trouble = "its certificate " + (now.isBefore(expiry) ? "expires" : "expired") + " at " + expiry + ". "
                    + REMEDY;
        } else {
            trouble = "its certificate authority " + (now.isBefore(expiry) ? "expires" : "expired") + " at " + expiry
                    + ". Replace it, beginning with 'idgraph rotate add DIR --authority'";
        }
        return List.of(new Problem("certificate", trouble));
    }

    static boolean hasSigned(X509Certificate signer, X509Certificate node) {
        try {
            node.verify(signer.getPublicKey());
            return true;
        } catch (GeneralSecurityException e) {
            return false;
        }
    }
}
