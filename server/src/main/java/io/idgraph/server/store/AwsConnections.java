package io.idgraph.server.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpService;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;

/** Connections that trust a bundle of authorities. The SDK loads this by name, for the clients that fetch credentials. */
public final class AwsConnections implements SdkHttpService {
    /** The system property with the bundle's path. */
    static final String BUNDLE = "idgraph.aws.caBundle";

    @Override
    public SdkHttpClient.Builder<?> createHttpClientBuilder() {
        try {
            return builder();
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalStateException("AWS_CA_BUNDLE cannot be read: " + e.getMessage(), e);
        }
    }

    static UrlConnectionHttpClient.Builder builder() throws IOException, GeneralSecurityException {
        var http = UrlConnectionHttpClient.builder();
        String bundle = System.getProperty(BUNDLE, "");
        if (!bundle.isEmpty()) {
            TrustManager[] trust = trustIn(Path.of(bundle));
            http.tlsTrustManagersProvider(() -> trust);
        }
        return http;
    }

    /** Java's own authorities stay, since nodes that had the variable set have relied on those. */
    private static TrustManager[] trustIn(Path bundle) throws IOException, GeneralSecurityException {
        var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init((KeyStore) null);
        List<Certificate> authorities =
                new ArrayList<>(List.of(((X509TrustManager) trust.getTrustManagers()[0]).getAcceptedIssuers()));
        try (InputStream in = Files.newInputStream(bundle)) {
            authorities.addAll(CertificateFactory.getInstance("X.509").generateCertificates(in));
        }

        var store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (Certificate authority : authorities) {
            store.setCertificateEntry("authority-" + store.size(), authority);
        }
        trust.init(store);
        return trust.getTrustManagers();
    }
}
