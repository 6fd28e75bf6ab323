package io.idgraph.platform.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;

/**
 * A directory of a cluster's secrets, made once and copied to every node. A cluster on loopback needs only the
 * cluster secret and the admin key; any other also needs certificates.
 */
public final class ClusterCredentials {
    public static final String ADMIN_KEY = "admin.key";
    public static final String CLUSTER_SECRET = "cluster.secret";
    public static final String CA_CERTIFICATE = "ca.crt";
    public static final String CA_KEY = "ca.key";
    public static final String NODE_CERTIFICATE = "node.crt";
    public static final String NODE_KEY = "node.key";

    private static final int SECRET_BYTES = 32;
    private static final int SECRET_CHARACTERS_MIN = 16;

    private final Path directory;
    private final String clusterSecret;
    private final String adminKey;

    private ClusterCredentials(Path directory) throws IOException {
        this.directory = directory;
        this.clusterSecret = readSecret(CLUSTER_SECRET);
        this.adminKey = readSecret(ADMIN_KEY);
    }

    /** Makes the cluster secret and the admin key, keeping any that are already there. */
    public static ClusterCredentials create(Path directory) throws IOException {
        OwnerOnly.createDirectories(directory);
        for (String name : List.of(CLUSTER_SECRET, ADMIN_KEY)) {
            if (!Files.exists(directory.resolve(name))) {
                byte[] secret = new byte[SECRET_BYTES];
                new SecureRandom().nextBytes(secret);
                OwnerOnly.write(directory, name, HexFormat.of().formatHex(secret) + "\n");
            }
        }
        return load(directory);
    }

    public static ClusterCredentials load(Path directory) throws IOException {
        return new ClusterCredentials(directory);
    }

    /**
     * Makes a new node certificate, and first a certificate authority if there is none. Earlier certificates stay
     * valid, so hosts can be added to a running cluster.
     *
     * @param hosts the names and IP addresses by which HTTPS clients will reach the nodes
     */
    public void issueCertificate(List<String> hosts) throws IOException {
        issueCertificate(hosts, Instant.now().plus(Certificates.VALIDITY));
    }

    void issueCertificate(List<String> hosts, Instant expiry) throws IOException {
        if (!Files.exists(caCertificate())) {
            save(Certificates.newAuthority(), CA_CERTIFICATE, CA_KEY);
        }
        Certificates.Pem authority = new Certificates.Pem(read(CA_CERTIFICATE), read(CA_KEY));
        save(Certificates.issue(authority, hosts, expiry), NODE_CERTIFICATE, NODE_KEY);
    }

    public boolean hasCertificate() {
        return Files.exists(directory.resolve(NODE_CERTIFICATE));
    }

    public CertificateCheck checkCertificate() throws IOException {
        return new CertificateCheck(
                certificates(NODE_CERTIFICATE),
                Files.exists(caCertificate()) ? certificates(CA_CERTIFICATE) : List.of());
    }

    public String adminKey() {
        return adminKey;
    }

    /** What an HTTPS client must trust. */
    public Path caCertificate() {
        return directory.resolve(CA_CERTIFICATE);
    }

    /** For the HTTPS listener, whose clients present API keys and no certificates. */
    public SslContext httpsContext() throws IOException {
        return SslContextBuilder.forServer(file(NODE_CERTIFICATE), file(NODE_KEY))
                .protocols("TLSv1.3", "TLSv1.2")
                .build();
    }

    SslContext peerListenerContext() throws IOException {
        return SslContextBuilder.forServer(file(NODE_CERTIFICATE), file(NODE_KEY))
                .trustManager(file(CA_CERTIFICATE))
                .clientAuth(ClientAuth.REQUIRE)
                .protocols("TLSv1.3")
                .build();
    }

    /** Host names are not checked: the authority signs for this cluster alone, and the handshake checks node IDs. */
    SslContext peerDialerContext() throws IOException {
        return SslContextBuilder.forClient()
                .keyManager(file(NODE_CERTIFICATE), file(NODE_KEY))
                .trustManager(file(CA_CERTIFICATE))
                .endpointIdentificationAlgorithm(null)
                .protocols("TLSv1.3")
                .build();
    }

    byte[] clusterSecret() {
        return clusterSecret.getBytes(UTF_8);
    }

    private List<X509Certificate> certificates(String name) throws IOException {
        try (InputStream in = Files.newInputStream(file(name).toPath())) {
            List<X509Certificate> found = CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (found.isEmpty()) {
                throw new CertificateException("it is empty");
            }
            return found;
        } catch (CertificateException e) {
            throw new IOException(directory.resolve(name) + " holds no certificate: " + e.getMessage(), e);
        }
    }

    private void save(Certificates.Pem pem, String certificateName, String keyName) throws IOException {
        OwnerOnly.write(directory, keyName, pem.key());
        OwnerOnly.write(directory, certificateName, pem.certificate());
    }

    private String readSecret(String name) throws IOException {
        String secret = read(name).strip();
        if (secret.length() < SECRET_CHARACTERS_MIN) {
            throw new IOException(
                    directory.resolve(name) + " must hold " + SECRET_CHARACTERS_MIN + " characters or more");
        }
        return secret;
    }

    private String read(String name) throws IOException {
        return Files.readString(file(name).toPath());
    }

    private File file(String name) throws IOException {
        Path path = directory.resolve(name);
        if (!Files.isReadable(path)) {
            throw new IOException(path + " is missing or cannot be read");
        }
        return path.toFile();
    }
}
