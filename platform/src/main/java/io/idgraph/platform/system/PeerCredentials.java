package io.idgraph.platform.system;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AttributeKey;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What all of a node's loops and trunks show to their peers, and ask of them. Any thread may use it. */
final class PeerCredentials {
    private static final AttributeKey<Generation> MADE_UNDER = AttributeKey.valueOf("peer credentials");

    private final boolean usesTls;
    private volatile Generation current;

    private record Generation(
            int number,
            List<String> secrets,
            TlsFiles tls,
            @Nullable SslContext listener,
            @Nullable SslContext dialer) {}

    PeerCredentials(CredentialFiles files, boolean usesTls) throws IOException {
        this.usesTls = usesTls;
        current = read(0, files);
    }

    boolean usesTls() {
        return usesTls;
    }

    /** All that are accepted. The first is the one to prove. */
    List<String> secrets() {
        return current.secrets;
    }

    /** Changes nothing if it throws. */
    synchronized void replace(CredentialFiles files) throws IOException {
        if (!files.clusterSecrets().equals(secrets())
                || (usesTls && !files.tls().sameAs(current.tls))) {
            current = read(current.number + 1, files);
        }
    }

    /** Sets a new channel up with the current ones. A stream has the TLS of its trunk. */
    void secure(Channel channel, boolean isDialer) {
        Generation now = current;
        channel.attr(MADE_UNDER).set(now);
        SslContext tls = isDialer ? now.dialer : now.listener;
        if (tls != null && !(channel instanceof TrunkStream)) {
            channel.pipeline().addLast(tls.newHandler(channel.alloc()));
        }
    }

    /** Whether the channel was set up with credentials that have since been replaced. */
    boolean isOutdated(Channel channel) {
        return channel.attr(MADE_UNDER).get().number != current.number
                || (channel instanceof TrunkStream stream && stream.trunk().isRetired());
    }

    private Generation read(int number, CredentialFiles files) throws IOException {
        TlsFiles tls = files.tls();
        return new Generation(
                number,
                files.clusterSecrets(),
                tls,
                usesTls ? tls.peerListenerContext() : null,
                usesTls ? tls.peerDialerContext() : null);
    }
}
