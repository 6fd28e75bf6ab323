package io.idgraph.platform.system;

import static io.idgraph.platform.system.ClusterCredentials.CA_CERTIFICATE;
import static io.idgraph.platform.system.ClusterCredentials.NODE_CERTIFICATE;
import static io.idgraph.platform.system.ClusterCredentials.NODE_KEY;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.regex.Pattern;

/** Makes TLS contexts of the certificates and the key among a node's {@link CredentialFiles}. */
public final class TlsFiles {
    private static final Pattern PEM_BLOCK = Pattern.compile("(?s)-----BEGIN ([A-Z0-9 ]+)-----.*?-----END \\1-----");

    private final CredentialFiles files;

    TlsFiles(CredentialFiles files) {
        this.files = files;
    }

    public boolean sameAs(TlsFiles other) {
        return files.sameAs(other.files, CredentialFiles.OF_TLS);
    }

    public CertificateCheck check() throws IOException {
        return new CertificateCheck(
                certificates(NODE_CERTIFICATE), files.has(CA_CERTIFICATE) ? certificates(CA_CERTIFICATE) : List.of());
    }

    /** For the HTTPS listener, whose clients present API keys and no certificates. */
    public SslContext httpsContext() throws IOException {
        return withKey(true).protocols("TLSv1.3", "TLSv1.2").build();
    }

    SslContext peerListenerContext() throws IOException {
        return withKey(true)
                .trustManager(certificates(CA_CERTIFICATE))
                .clientAuth(ClientAuth.REQUIRE)
                .protocols("TLSv1.3")
                .build();
    }

    /** Host names are not checked: the authority signs for this cluster alone, and the handshake checks node IDs. */
    SslContext peerDialerContext() throws IOException {
        return dialerTrusting(CA_CERTIFICATE);
    }

    /**
     * Throws unless a node with these files could connect with itself. A handshake in memory covers the key, the chain, the
     * dates and the permitted uses, whatever the algorithm.
     *
     * @param forPeers false if they only serve HTTPS, whose clients may trust an authority that this node does not know
     */
    public void requireWorking(boolean forPeers) throws IOException {
        SslContext listener = forPeers ? peerListenerContext() : httpsContext();
        SslContext dialer = dialerTrusting(forPeers ? CA_CERTIFICATE : NODE_CERTIFICATE);
        try {
            certificates(NODE_CERTIFICATE).getFirst().checkValidity();
            shakeHands(dialer, listener);
        } catch (DecoderException | CertificateException failure) {
            String trouble = HandshakeFailures.certificateTrouble(failure);
            throw files.flaw(
                    NODE_CERTIFICATE,
                    "does not work with " + NODE_KEY + (forPeers ? " and " + CA_CERTIFICATE : "") + ": "
                            + (trouble == null ? failure.getMessage() : trouble));
        }
    }

    List<X509Certificate> certificates(String name) throws IOException {
        try {
            List<X509Certificate> found =
                    CertificateFactory.getInstance("X.509").generateCertificates(pem(name)).stream()
                            .map(X509Certificate.class::cast)
                            .toList();
            if (found.isEmpty()) {
                throw new CertificateException("it is empty");
            }
            return found;
        } catch (CertificateException e) {
            throw files.flaw(name, "holds no certificate: " + e.getMessage());
        }
    }

    private SslContext dialerTrusting(String name) throws IOException {
        return withKey(false)
                .trustManager(certificates(name))
                .endpointIdentificationAlgorithm(null)
                .protocols("TLSv1.3")
                .build();
    }

    private SslContextBuilder withKey(boolean forServer) throws IOException {
        InputStream chain = pem(NODE_CERTIFICATE);
        InputStream key = pem(NODE_KEY);
        try {
            return forServer
                    ? SslContextBuilder.forServer(chain, key)
                    : SslContextBuilder.forClient().keyManager(chain, key);
        } catch (IllegalArgumentException e) {
            throw files.flaw(NODE_KEY, "or " + NODE_CERTIFICATE + " is invalid: " + e.getMessage());
        }
    }

    /** Parsers pass over a last block that has been cut short. */
    private InputStream pem(String name) throws IOException {
        String text = files.text(name);
        if (PEM_BLOCK.matcher(text).replaceAll("").lines().anyMatch(line -> line.matches("-{1,5}|-----B.*"))) {
            throw files.flaw(name, "is cut short");
        }
        return new ByteArrayInputStream(text.getBytes(UTF_8));
    }

    private static void shakeHands(SslContext dialer, SslContext listener) {
        var caller = new EmbeddedChannel(dialer.newHandler(ByteBufAllocator.DEFAULT));
        var callee = new EmbeddedChannel(listener.newHandler(ByteBufAllocator.DEFAULT));
        try {
            while (!caller.outboundMessages().isEmpty()) {
                pass(caller, callee);
                pass(callee, caller);
            }
        } finally {
            for (EmbeddedChannel end : List.of(caller, callee)) {
                Connection.closeBelowTls(end);
                end.runPendingTasks();
                end.releaseOutbound();
            }
        }
    }

    private static void pass(EmbeddedChannel from, EmbeddedChannel to) {
        for (Object bytes = from.readOutbound(); bytes != null; bytes = from.readOutbound()) {
            to.writeInbound(bytes);
        }
    }
}
