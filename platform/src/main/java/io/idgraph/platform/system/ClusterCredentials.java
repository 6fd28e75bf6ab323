package io.idgraph.platform.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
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

    private final Path directory;

    private ClusterCredentials(Path directory) {
        this.directory = directory;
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

    /** Throws if a secret is missing or weak. */
    public static ClusterCredentials load(Path directory) throws IOException {
        var files = new CredentialFiles(directory);
        var _ = files.clusterSecrets();
        var _ = files.adminKeys();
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
        save(Certificates.issue(authority(), hosts, expiry), NODE_CERTIFICATE, NODE_KEY);
    }

    /** What the directory holds now. */
    public CredentialFiles files() throws IOException {
        return new CredentialFiles(directory);
    }

    public String adminKey() throws IOException {
        return files().adminKeys().getFirst();
    }

    /** What an HTTPS client must trust. */
    public Path caCertificate() {
        return directory.resolve(CA_CERTIFICATE);
    }

    /** Of the authorities in {@code ca.crt}, the one that {@code ca.key} signs for. */
    Certificates.Pem authority() throws IOException {
        Path key = directory.resolve(CA_KEY);
        if (!Files.isReadable(key)) {
            throw new IOException(key + " is missing or cannot be read");
        }
        return Certificates.withKey(files().tls().certificates(CA_CERTIFICATE), Files.readString(key));
    }

    static String newSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return HexFormat.of().formatHex(secret);
    }

    private void save(Certificates.Pem pem, String certificateName, String keyName) throws IOException {
        OwnerOnly.write(directory, keyName, pem.key());
        OwnerOnly.write(directory, certificateName, pem.certificate());
    }
}
