package io.idgraph.platform.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Supplier;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * One side of the proof that both ends of a connection know the cluster secret. Each sends a hello with a fresh nonce,
 * then a MAC of its role and both hellos, so a proof is of no use on another connection or in the other direction.
 */
final class Handshake {
    private static final int PROTOCOL_VERSION = 5;
    private static final int NONCE_BYTES = 16;
    private static final String MAC = "HmacSHA256";
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Supplier<List<String>> secrets;
    private final boolean dialer;
    private final Hello local;
    private final byte[] hello;
    private byte[] peerHello = new byte[0];
    private @Nullable String provenByPeer;

    /** @param secrets those accepted at the moment. This side proves the first */
    Handshake(Supplier<List<String>> secrets, Hello local, boolean dialer) {
        this.secrets = secrets;
        this.dialer = dialer;
        this.local = local;
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        this.hello = new ByteWriter()
                .varint(PROTOCOL_VERSION)
                .add(local::writeTo)
                .raw(nonce)
                .toBytes();
    }

    Hello local() {
        return local;
    }

    byte[] hello() {
        return hello;
    }

    /** The identity is only a claim until {@link #verify} has passed. */
    Hello readHello(byte[] message) {
        peerHello = message;
        ByteReader in = new ByteReader(message);
        long version = in.varint();
        if (version != PROTOCOL_VERSION) {
            throw new MalformedException("it speaks protocol version " + version + ", not " + PROTOCOL_VERSION);
        }
        return Hello.read(in);
    }

    byte[] proof() {
        return mac(secrets.get().getFirst(), dialer, hello, peerHello);
    }

    void verify(byte[] peerProof) {
        provenByPeer = secrets.get().stream()
                .filter(secret -> MessageDigest.isEqual(peerProof, mac(secret, !dialer, peerHello, hello)))
                .findFirst()
                .orElseThrow(() -> new MalformedException("it has a different cluster secret"));
    }

    /** Whether the secret that the peer proved is no longer accepted. */
    boolean isRevoked() {
        return provenByPeer != null && !secrets.get().contains(provenByPeer);
    }

    private static byte[] mac(String secret, boolean byDialer, byte[] proverHello, byte[] verifierHello) {
        try {
            Mac mac = Mac.getInstance(MAC);
            mac.init(new SecretKeySpec(secret.getBytes(UTF_8), MAC));
            return mac.doFinal(new ByteWriter()
                    .bool(byDialer)
                    .blob(proverHello)
                    .blob(verifierHello)
                    .toBytes());
        } catch (GeneralSecurityException everyJdkHasIt) {
            throw new IllegalStateException(everyJdkHasIt);
        }
    }
}
