package io.idgraph.platform.system;

import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Makes a cluster's certificate authority, and the node certificates that it signs. */
final class Certificates {
    private static final X500Name AUTHORITY = new X500Name("CN=idgraph cluster authority");
    private static final X500Name NODE = new X500Name("CN=idgraph node");
    static final Duration VALIDITY = Duration.ofDays(3_650);
    private static final Duration CLOCK_SKEW = Duration.ofDays(1);
    private static final String SIGNATURE = "SHA256withECDSA";

    private Certificates() {}

    record Pem(String certificate, String key) {}

    static Pem newAuthority() throws IOException {
        try {
            KeyPair keys = newKeys();
            X509v3CertificateBuilder certificate = draft(
                            AUTHORITY, AUTHORITY, keys, Instant.now().plus(VALIDITY))
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            return sign(certificate, keys, keys.getPrivate());
        } catch (GeneralSecurityException | OperatorCreationException failure) {
            throw new IOException("could not make a certificate authority", failure);
        }
    }

    static Pem issue(Pem authority, List<String> hosts, Instant expiry) throws IOException {
        if (hosts.isEmpty()) {
            throw new IllegalArgumentException("a certificate needs at least one host name or address");
        }
        X509CertificateHolder issuer = parse(authority.certificate(), X509CertificateHolder.class);
        PrivateKey issuerKey = privateKey(authority.key());
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        try {
            KeyPair keys = newKeys();
            X509v3CertificateBuilder certificate = draft(issuer.getSubject(), NODE, keys, expiry)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, names(hosts))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer.getSubjectPublicKeyInfo()));
            return sign(certificate, keys, issuerKey);
        } catch (GeneralSecurityException | OperatorCreationException failure) {
            throw new IOException("could not make a node certificate", failure);
        }
    }

    /** Pairs the key with the authority that it belongs to. */
    static Pem withKey(List<X509Certificate> authorities, String key) throws IOException {
        try {
            Signature signature = Signature.getInstance(SIGNATURE);
            signature.initSign(privateKey(key));
            byte[] signed = signature.sign();
            for (X509Certificate authority : authorities) {
                if (authority.getPublicKey() instanceof ECPublicKey publicKey) {
                    signature.initVerify(publicKey);
                    if (signature.verify(signed)) {
                        return new Pem(format(authority), key);
                    }
                }
            }
        } catch (GeneralSecurityException failure) {
            throw new IOException("cannot sign with ca.key, which must be an EC key", failure);
        }
        throw new IOException("ca.key belongs to no authority in ca.crt");
    }

    static List<String> hostsOf(X509Certificate certificate) throws IOException {
        try {
            Collection<List<?>> names = certificate.getSubjectAlternativeNames();
            return names == null
                    ? List.of()
                    : names.stream()
                            .map(kindAndName -> kindAndName.get(1).toString())
                            .toList();
        } catch (GeneralSecurityException failure) {
            throw new IOException("cannot read the hosts of the node certificate", failure);
        }
    }

    private static PrivateKey privateKey(String pem) throws IOException {
        return new JcaPEMKeyConverter().getPrivateKey(parse(pem, PrivateKeyInfo.class));
    }

    private static GeneralNames names(List<String> hosts) {
        return new GeneralNames(hosts.stream()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(X500Name issuer, X500Name subject, KeyPair keys, Instant expiry)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, new SecureRandom()),
                        Date.from(now.minus(CLOCK_SKEW)),
                        Date.from(expiry),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private static Pem sign(X509v3CertificateBuilder certificate, KeyPair keys, PrivateKey issuerKey)
            throws OperatorCreationException, IOException {
        return new Pem(
                format(certificate.build(new JcaContentSignerBuilder(SIGNATURE).build(issuerKey))),
                format(new JcaPKCS8Generator(keys.getPrivate(), null)));
    }

    private static String format(Object object) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(object);
        }
        return text.toString();
    }

    private static <T> T parse(String pem, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(new StringReader(pem))) {
            Object object = parser.readObject();
            if (!type.isInstance(object)) {
                throw new IOException("the certificate authority needs a PEM certificate and a PKCS #8 key");
            }
            return type.cast(object);
        }
    }
}
