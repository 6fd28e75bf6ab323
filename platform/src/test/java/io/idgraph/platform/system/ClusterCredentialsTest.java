package io.idgraph.platform.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterCredentialsTest {
    @TempDir
    Path directory;

    @Test
    void keepsEveryFileFromOtherUsers() throws IOException {
        ClusterCredentials.create(directory).issueCertificate(List.of("localhost"));

        try (Stream<Path> listing = Files.list(directory)) {
            assertThat(listing)
                    .hasSize(6)
                    .allSatisfy(file -> assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
                            .isEqualTo("rw-------"));
        }
    }

    @Test
    void neverReplacesASecret() throws IOException {
        CredentialFiles first = ClusterCredentials.create(directory).files();
        ClusterCredentials second = ClusterCredentials.create(directory);

        assertThat(second.adminKey()).isEqualTo(first.adminKeys().getFirst()).hasSize(64);
        assertThat(second.files().clusterSecrets()).isEqualTo(first.clusterSecrets());
    }

    @Test
    void issuesCertificatesForNewHostsUnderTheSameAuthority() throws Exception {
        ClusterCredentials credentials = ClusterCredentials.create(directory);
        credentials.issueCertificate(List.of("localhost"));
        X509Certificate authority = read(credentials.caCertificate());

        credentials.issueCertificate(List.of("one.example", "192.0.2.7"));

        X509Certificate node = read(directory.resolve(ClusterCredentials.NODE_CERTIFICATE));
        node.verify(authority.getPublicKey());
        assertThat(node.getSubjectAlternativeNames())
                .containsExactly(List.of(2, "one.example"), List.of(7, "192.0.2.7"));
        assertThat(credentials.files().tls().httpsContext().isServer()).isTrue();
    }

    @Test
    void namesAMissingOrWeakSecret() throws IOException {
        assertThatIOException()
                .isThrownBy(() -> ClusterCredentials.load(directory))
                .withMessageContaining("cluster.secret is missing");

        Files.writeString(directory.resolve(ClusterCredentials.ADMIN_KEY), "short\n");
        assertThatIOException()
                .isThrownBy(() -> ClusterCredentials.create(directory))
                .withMessageContaining("admin.key must hold");
    }

    private static X509Certificate read(Path file) throws Exception {
        try (InputStream in = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        }
    }
}
