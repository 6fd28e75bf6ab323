package io.idgraph.testkit.http;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** Which servers to believe over TLS. */
final class TlsTrust {
    private TlsTrust() {}

    /** Trusts only the authorities in a PEM file, or the system's if there is none. */
    static SSLContext in(@Nullable Path authorities) throws IOException {
        try {
            return authorities == null ? SSLContext.getDefault() : only(authorities);
        } catch (GeneralSecurityException e) {
            throw new IOException("cannot use " + authorities + " as a certificate authority", e);
        }
    }

    private static SSLContext only(Path authorities) throws IOException, GeneralSecurityException {
        try (InputStream pem = Files.newInputStream(authorities)) {
            KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
            store.load(null, null);
            for (Certificate certificate :
                    CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
                store.setCertificateEntry("authority-" + store.size(), certificate);
            }
            var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(store);
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(null, trust.getTrustManagers(), null);
            return context;
        }
    }
}
