package io.idgraph.platform.system;

import io.idgraph.wire.ByteReader;
import io.idgraph.wire.ByteWriter;
import io.idgraph.wire.MalformedException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * One side of the proof that both ends of a connection know the cluster secret. Each sends a hello with a fresh nonce,
 * then a MAC of its role and both hellos, so a proof is of no use on another connection or in the other direction.
 */
final class Handshake {
    private static final int PROTOCOL_VERSION = 5;
    private static final int NONCE_BYTES = 16;
    private static final String MAC = "HmacSHA256";
    private static final SecureRandom RANDOM = new SecureRandom();

    private final byte[] secret;
    private final boolean dialer;
    private final Hello local;
    private final byte[] hello;
    private byte[] peerHello = new byte[0];

    Handshake(byte[] secret, Hello local, boolean dialer) {
        this.secret = secret;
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
        return mac(dialer, hello, peerHello);
    }

    void verify(byte[] peerProof) {
        if (!MessageDigest.isEqual(peerProof, mac(!dialer, peerHello, hello))) {
            throw new MalformedException("it has a different cluster secret");
        }
    }

    private byte[] mac(boolean byDialer, byte[] proverHello, byte[] verifierHello) {
        try {
            Mac mac = Mac.getInstance(MAC);
            mac.init(new SecretKeySpec(secret, MAC));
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
