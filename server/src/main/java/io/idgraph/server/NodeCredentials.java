package io.idgraph.server;

import io.idgraph.platform.Problem;
import io.idgraph.platform.system.CertificateCheck;
import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.platform.system.TcpNetwork;
import io.idgraph.server.api.AdminKeys;
import io.idgraph.server.api.Metrics;
import io.idgraph.server.http.HttpListener;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The credentials that a running node uses, and the parts of it that must hear when they change. */
final class NodeCredentials implements AutoCloseable {
    private final NodeOptions options;
    private final CredentialsWatch watch;
    private final ClusterCredentials first;
    private final AdminKeys adminKeys = new AdminKeys();
    private List<TcpNetwork> networks = List.of();
    private List<HttpListener> listeners = List.of();
    private volatile @Nullable CertificateCheck certificate;

    NodeCredentials(NodeOptions options) throws IOException {
        this.options = options;
        watch = new CredentialsWatch(options.credentialsDirectory(), this::take);
        first = ClusterCredentials.load(options.credentialsDirectory());
        if (options.https() && !first.hasCertificate()) {
            throw new IOException("serving HTTP beyond loopback needs TLS, but " + options.credentialsDirectory()
                    + " has no certificate");
        }
        adminKeys.replace(first.adminKeys());
    }

    /** Those to start with. */
    ClusterCredentials first() {
        return first;
    }

    AdminKeys adminKeys() {
        return adminKeys;
    }

    /** Call it once the networks and listeners have the {@link #first} credentials. */
    void keepCurrent(List<TcpNetwork> started, List<HttpListener> serving, Metrics metrics) throws IOException {
        networks = started;
        listeners = serving;
        if (usesTls()) {
            certificate = first.checkCertificate();
            metrics.gauge(
                    "idgraph.certificate.expiry.timestamp.seconds",
                    "When this node's certificate ends, or its authority's if that is sooner",
                    () -> Objects.requireNonNull(certificate).expiry().getEpochSecond());
        }
        metrics.gauge(
                "idgraph.credentials.loaded.timestamp.seconds",
                "When this node last took up its credentials",
                () -> watch.takenMillis() / 1_000);
        watch.start();
    }

    List<Problem> problems() {
        CertificateCheck check = certificate;
        return Stream.concat(
                        watch.problems().stream(),
                        check == null ? Stream.empty() : check.problems(Instant.now()).stream())
                .toList();
    }

    @Override
    public void close() {
        watch.close();
    }

    private void take(ClusterCredentials next) throws IOException {
        if (usesTls()) {
            next.requireUsableCertificate();
        }
        CertificateCheck check = usesTls() ? next.checkCertificate() : null;
        SslContext https = options.https() ? next.httpsContext() : null;
        List<Runnable> switches = new ArrayList<>();
        for (TcpNetwork network : networks) {
            switches.add(network.prepareToUse(next));
        }
        switches.forEach(Runnable::run);
        listeners.forEach(listener -> listener.useTls(https));
        adminKeys.replace(next.adminKeys());
        certificate = check;
    }

    private boolean usesTls() {
        return options.https() || !options.peer().getAddress().isLoopbackAddress();
    }
}
