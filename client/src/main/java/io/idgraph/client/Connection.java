package io.idgraph.client;

import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import javax.net.ssl.SSLException;
import org.apache.hc.core5.http.ClassicHttpRequest;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.message.MessageSupport;
import org.apache.hc.core5.io.Closer;

/** One HTTP/1.1 connection. One thread at a time uses it, and any may close it. */
final class Connection {
    private final Socket socket;
    private final String host;
    private final DefaultBHttpClientConnection http = new DefaultBHttpClientConnection(Http1Config.DEFAULT);
    private boolean isReusable;

    /** See {@link ConnectionPool}. */
    int generation;

    Deadline idleSince = Deadline.now();

    /** How long the last request that had to be answered promptly did take. */
    Duration usualWait = Duration.ZERO;

    /** @param socket the one below any TLS, since closing that can block */
    Connection(Socket socket, String host) {
        this.socket = socket;
        this.host = host;
    }

    void bind(Socket connected) throws IOException {
        http.bind(connected);
    }

    /** Gives the answer's head. Its body must be read to the end before the next request. */
    ClassicHttpResponse exchange(ClassicHttpRequest request) throws IOException {
        request.setHeader(HttpHeaders.HOST, host);
        isReusable = false;
        try {
            boolean isSent = send(request);
            ClassicHttpResponse response;
            do {
                response = http.receiveResponseHeader();
            } while (response.getCode() < 200);
            if (MessageSupport.canResponseHaveBody(request.getMethod(), response)) {
                http.receiveResponseEntity(response);
            }
            isReusable = isSent && DefaultConnectionReuseStrategy.INSTANCE.keepAlive(request, response, null);
            return response;
        } catch (HttpException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    /** A server may refuse a request by its head, and close while the body is on its way. Its answer says why. */
    private boolean send(ClassicHttpRequest request) throws IOException, HttpException {
        try {
            http.sendRequestHeader(request);
            http.sendRequestEntity(request);
            http.flush();
            return true;
        } catch (SocketException | SSLException closed) {
            return false;
        }
    }

    /** For each read from now on. Zero is for ever. */
    void allowSilence(Duration longest) throws IOException {
        socket.setSoTimeout((int) longest.toMillis());
    }

    boolean isReusable() {
        return isReusable;
    }

    /** It takes a millisecond. */
    boolean hasBeenClosed() {
        try {
            return http.isStale();
        } catch (IOException e) {
            return true;
        }
    }

    void close() {
        Closer.closeQuietly(socket);
    }
}
