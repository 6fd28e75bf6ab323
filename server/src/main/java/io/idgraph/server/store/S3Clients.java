package io.idgraph.server.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** Makes clients from the SDK's usual variables and files, and from two that only AWS's other tools read. */
record S3Clients(Map<String, String> environment) {
    S3Client connect(Duration silenceMax) throws IOException, GeneralSecurityException {
        // A node calls the instance's metadata address only if its operator has asked for that.
        SdkSystemSetting metadata = SdkSystemSetting.AWS_EC2_METADATA_DISABLED;
        if (!environment.containsKey(metadata.environmentVariable())) {
            System.getProperties().putIfAbsent(metadata.property(), "true");
        }

        var http = UrlConnectionHttpClient.builder()
                .connectionTimeout(Duration.ofSeconds(2))
                .socketTimeout(silenceMax);
        String bundle = environment.getOrDefault("AWS_CA_BUNDLE", "");
        if (!bundle.isEmpty()) {
            TrustManager[] trust = trustIn(Path.of(bundle));
            http.tlsTrustManagersProvider(() -> trust);
        }

        // Many services lack a host name for each bucket, and the SDK's newer checksums. Objects have their own.
        var client = S3Client.builder()
                .forcePathStyle(true)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .httpClientBuilder(http);
        String region = environment.getOrDefault("AWS_DEFAULT_REGION", "");
        if (!region.isEmpty() && SdkSystemSetting.AWS_REGION.getStringValue().isEmpty()) {
            client.region(Region.of(region));
        }
        return client.build();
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
