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
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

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

    /** Beside a secret's file, names one that lists others to accept, a line each. */
    static final String ACCEPTED_SUFFIX = ".accepted";

    private static final int SECRET_BYTES = 32;
    private static final int SECRET_CHARACTERS_MIN = 16;

    private final Path directory;
    /** The first of each is the one in use. */
    private final List<String> clusterSecrets;

    private final List<String> adminKeys;

    private ClusterCredentials(Path directory) throws IOException {
        this.directory = directory;
        this.clusterSecrets = readAll(CLUSTER_SECRET);
        this.adminKeys = readAll(ADMIN_KEY);
    }

    /** Makes the cluster secret and the admin key, keeping any that are already there. */
    public static ClusterCredentials create(Path directory) throws IOException {
        OwnerOnly.createDirectories(directory);
        for (String name : List.of(CLUSTER_SECRET, ADMIN_KEY)) {
            if (!Files.exists(directory.resolve(name))) {
                OwnerOnly.write(directory, name, newSecret() + "\n");
            }
        }
        return load(directory);
    }

    public static ClusterCredentials load(Path directory) throws IOException {
        return new ClusterCredentials(directory);
    }

    /** What the files that a node reads now hold, for telling when they change. One that cannot be read is empty. */
    public static List<String> contentOf(Path directory) {
        List<String> content = new ArrayList<>();
        for (String name : List.of(
                ADMIN_KEY,
                ADMIN_KEY + ACCEPTED_SUFFIX,
                CLUSTER_SECRET,
                CLUSTER_SECRET + ACCEPTED_SUFFIX,
                CA_CERTIFICATE,
                NODE_CERTIFICATE,
                NODE_KEY)) {
            try {
                content.add(read(directory, name));
            } catch (IOException missing) {
                content.add("");
            }
        }
        return content;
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
        Certificates.Pem authority = Certificates.withKey(read(directory, CA_CERTIFICATE), read(directory, CA_KEY));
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

    /** Throws if the node's key is not its certificate's, or if its peers would turn that certificate away. */
    public void requireUsableCertificate() throws IOException {
        if (!Certificates.belongTogether(certificates(NODE_CERTIFICATE).getFirst(), read(directory, NODE_KEY))) {
            throw new IOException(NODE_KEY + " is not the key of " + NODE_CERTIFICATE);
        }
        if (!checkCertificate().isUsable(Instant.now())) {
            throw new IOException(
                    NODE_CERTIFICATE + " has expired, or was not signed by an authority in " + CA_CERTIFICATE);
        }
    }

    public String adminKey() {
        return adminKeys.getFirst();
    }

    /** All that are accepted. */
    public List<String> adminKeys() {
        return adminKeys;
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

    /** All that are accepted, and first the one in use. */
    List<byte[]> clusterSecrets() {
        return clusterSecrets.stream().map(secret -> secret.getBytes(UTF_8)).toList();
    }

    List<String> certifiedHosts() throws IOException {
        return Certificates.hostsOf(certificates(NODE_CERTIFICATE).getFirst());
    }

    boolean isSignedByLastAuthority() throws IOException {
        return !new CertificateCheck(
                        certificates(NODE_CERTIFICATE),
                        List.of(certificates(CA_CERTIFICATE).getLast()))
                .isForeign();
    }

    static String newSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    static String readSecret(Path directory, String name) throws IOException {
        return requireLong(read(directory, name).strip(), directory.resolve(name));
    }

    static List<String> readAccepted(Path directory, String name) throws IOException {
        Path file = directory.resolve(name + ACCEPTED_SUFFIX);
        List<String> accepted = new ArrayList<>();
        for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
            if (!line.isBlank()) {
                accepted.add(requireLong(line.strip(), file));
            }
        }
        return accepted;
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

    private List<String> readAll(String name) throws IOException {
        return Stream.concat(Stream.of(readSecret(directory, name)), readAccepted(directory, name).stream())
                .distinct()
                .toList();
    }

    private static String requireLong(String secret, Path file) throws IOException {
        if (secret.length() < SECRET_CHARACTERS_MIN) {
            throw new IOException(file + " must hold " + SECRET_CHARACTERS_MIN + " characters or more");
        }
        return secret;
    }

    private static String read(Path directory, String name) throws IOException {
        return Files.readString(readable(directory.resolve(name)).toPath());
    }

    private File file(String name) throws IOException {
        return readable(directory.resolve(name));
    }

    private static File readable(Path path) throws IOException {
        if (!Files.isReadable(path)) {
            throw new IOException(path + " is missing or cannot be read");
        }
        return path.toFile();
    }
}
