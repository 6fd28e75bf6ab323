package io.idgraph.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.idgraph.platform.Problem;
import io.idgraph.platform.system.CertificateCheck;
import io.idgraph.platform.system.ClusterCredentials;
import io.idgraph.platform.system.CredentialFiles;
import io.idgraph.platform.system.CredentialsWatch;
import io.idgraph.platform.system.TcpNetwork;
import io.idgraph.server.api.AdminKeys;
import io.idgraph.server.api.Metrics;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;

/** The credentials in force in a running node. A thread of their own keeps them up with their files. */
final class NodeCredentials implements AutoCloseable {
    private final NodeOptions options;
    private final CredentialFiles first;
    private final AdminKeys adminKeys;
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("credentials").daemon().factory());
    private volatile @Nullable CredentialsWatch watch;
    private volatile @Nullable SslContext https;
    private volatile @Nullable CertificateCheck certificate;
    private volatile Instant loadedAt = Instant.now();

    NodeCredentials(NodeOptions options) throws IOException {
        this.options = options;
        first = ClusterCredentials.load(options.credentialsDirectory()).files();
        if (options.https() && !first.hasCertificate()) {
            throw new IOException("serving HTTP beyond loopback needs TLS, but " + options.credentialsDirectory()
                    + " has no certificate");
        }
        adminKeys = new AdminKeys(first.adminKeys());
        https = options.https() ? first.tls().httpsContext() : null;
    }

    /** Those to start the network with. */
    CredentialFiles first() {
        return first;
    }

    AdminKeys adminKeys() {
        return adminKeys;
    }

    @Nullable
    SslContext https() {
        return https;
    }

    void keepCurrent(TcpNetwork network, Metrics metrics) throws IOException {
        if (options.https() || network.usesTls()) {
            certificate = first.tls().check();
            metrics.gauge(
                    "idgraph.certificate.expiry.timestamp.seconds",
                    "When this node's certificate ends, or its authority's if that is sooner",
                    () -> Objects.requireNonNull(certificate).expiry().getEpochSecond());
        }
        metrics.gauge(
                "idgraph.credentials.loaded.timestamp.seconds",
                "When this node last loaded its credentials",
                () -> loadedAt.getEpochSecond());
        var started = new CredentialsWatch(
                options.credentialsDirectory(), first, (next, earlier) -> load(next, earlier, network));
        watch = started;
        var _ = thread.scheduleWithFixedDelay(started::poll, 0, CredentialsWatch.POLL_MILLIS, MILLISECONDS);
    }

    List<Problem> problems() {
        List<Problem> all = new ArrayList<>(watch == null ? List.of() : watch.problems());
        if (certificate != null) {
            all.addAll(certificate.problems(Instant.now()));
        }
        return all;
    }

    @Override
    public void close() {
        thread.shutdown();
    }

    private void load(CredentialFiles next, CredentialFiles earlier, TcpNetwork network) throws IOException {
        List<String> nextKeys = next.adminKeys();
        SslContext nextHttps = https;
        CertificateCheck nextCertificate = certificate;
        if (certificate != null && !next.tls().sameAs(earlier.tls())) {
            next.tls().requireWorking(network.usesTls());
            nextHttps = options.https() ? next.tls().httpsContext() : null;
            nextCertificate = next.tls().check();
        }
        network.use(next); // The last step that can fail.
        adminKeys.replace(nextKeys);
        https = nextHttps;
        certificate = nextCertificate;
        loadedAt = Instant.now();
    }
}
