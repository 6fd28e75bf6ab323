package io.idgraph.client;

import java.io.IOException;
import java.net.ConnectException;
import java.net.IDN;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.Socket;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.UnknownHostException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.apache.hc.core5.net.URIAuthority;
import org.jspecify.annotations.Nullable;

/** Opens connections to one URL, whose name may have the addresses of several nodes. Thread-safe. */
final class Dialer {
    private static final int CONNECT_MILLIS = 3_000;

    /** Enough for one lost packet. It applies while another address is left to try. */
    private static final int BRIEF_CONNECT_MILLIS = 1_500;

    private static final int DNS_NAME = 2;

    interface Resolver {
        InetAddress[] addressesOf(String host) throws UnknownHostException;
    }

    private final URI url;
    private final URIAuthority authority;
    private final boolean isSecure;
    private final @Nullable SSLContext tls;
    private final Resolver resolver;

    /** The place of the address to try first. */
    private volatile int turn;

    /** @param tls null for the JVM's default */
    Dialer(URI url, @Nullable SSLContext tls, Resolver resolver) {
        this.url = url;
        this.authority = Objects.requireNonNull(authorityOf(url));
        this.isSecure = url.getScheme().equals("https");
        this.tls = tls;
        this.resolver = resolver;
    }

    /** Null if the URL names no host. {@link URI#getHost} is null for some that resolve, as with an underscore. */
    static @Nullable URIAuthority authorityOf(URI url) {
        try {
            URIAuthority named = URIAuthority.create(url.getRawAuthority());
            return named == null || named.getHostName().isEmpty()
                    ? null
                    : new URIAuthority(IDN.toASCII(named.getHostName()), named.getPort());
        } catch (URISyntaxException | IllegalArgumentException e) {
            return null;
        }
    }

    /** The address that worked last now comes last. */
    synchronized void moveOn() {
        turn++;
    }

    /**
     * @param onOpen gets each connection before anything can block on it, so that another thread may close it
     * @throws ConnectException if no address could be reached. Its cause is the last one's failure
     */
    Connection dial(Consumer<Connection> onOpen) throws ConnectException {
        Proxy proxy = proxy();
        List<InetSocketAddress> addresses = addresses(proxy);
        int first = turn;
        for (int i = 0; ; i++) {
            boolean isLast = i == addresses.size() - 1;
            Socket socket = new Socket(proxy);
            Connection connection = new Connection(socket, authority.toString());
            onOpen.accept(connection);
            try {
                socket.connect(
                        addresses.get(Math.floorMod(first + i, addresses.size())),
                        isLast ? CONNECT_MILLIS : BRIEF_CONNECT_MILLIS);
                socket.setTcpNoDelay(true);
                socket.setSoTimeout(CONNECT_MILLIS);
                connection.bind(isSecure ? secured(socket) : socket);
                if (i > 0) {
                    turn = first + i;
                }
                return connection;
            } catch (IOException e) {
                connection.close();
                if (isLast) {
                    throw failure(
                            e instanceof ConnectException ? "cannot connect" : "cannot connect: " + e.getMessage(), e);
                }
            }
        }
    }

    private Proxy proxy() {
        ProxySelector selector = ProxySelector.getDefault();
        return selector == null ? Proxy.NO_PROXY : selector.select(url).get(0);
    }

    private List<InetSocketAddress> addresses(Proxy proxy) throws ConnectException {
        if (proxy.type() != Proxy.Type.DIRECT) {
            return List.of(InetSocketAddress.createUnresolved(authority.getHostName(), port()));
        }
        List<InetSocketAddress> addresses = new ArrayList<>();
        try {
            for (InetAddress address : resolver.addressesOf(authority.getHostName())) {
                addresses.add(new InetSocketAddress(address, port()));
            }
        } catch (UnknownHostException e) {
            throw failure("cannot connect, since its name does not resolve", e);
        }
        return addresses;
    }

    private int port() {
        return authority.getPort() >= 0 ? authority.getPort() : isSecure ? 443 : 80;
    }

    private SSLSocket secured(Socket socket) throws IOException {
        // A final dot only tells the resolver to spare its search list. No certificate has it.
        String name = authority.getHostName().replaceFirst("\\.$", "");
        SSLSocketFactory factory =
                tls == null ? (SSLSocketFactory) SSLSocketFactory.getDefault() : tls.getSocketFactory();
        SSLSocket secure = (SSLSocket) factory.createSocket(socket, name, port(), true);
        // The JDK refuses a name with an underscore before it looks at the certificate.
        boolean hasUnderscore = name.contains("_");
        SSLParameters parameters = secure.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm(hasUnderscore ? null : "HTTPS");
        secure.setSSLParameters(parameters);
        secure.startHandshake();
        if (hasUnderscore) {
            requireName((X509Certificate) secure.getSession().getPeerCertificates()[0], name);
        }
        return secure;
    }

    private static void requireName(X509Certificate certificate, String name) throws SSLHandshakeException {
        try {
            Collection<List<?>> names = Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
            if (names.stream()
                    .noneMatch(it -> it.get(0).equals(DNS_NAME) && name.equalsIgnoreCase((String) it.get(1)))) {
                throw new CertificateException("the certificate is not for " + name);
            }
        } catch (CertificateException e) {
            throw (SSLHandshakeException) new SSLHandshakeException(e.getMessage()).initCause(e);
        }
    }

    private static ConnectException failure(String why, IOException cause) {
        return (ConnectException) new ConnectException(why).initCause(cause);
    }
}
