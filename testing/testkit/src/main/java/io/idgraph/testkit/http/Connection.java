package io.idgraph.testkit.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.GZIPInputStream;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;

/**
 * One blocking HTTP/1.1 connection. Unlike a general client it never retries by itself, which would
 * falsify a history, and it answers on the caller's thread, so latencies are the server's alone.
 */
public final class Connection implements Closeable {
    static final int CONNECT_MILLIS = 2000;
    private static final int HTTP_PORT = 80;
    private static final int HTTPS_PORT = 443;

    private final Socket socket;
    private final InputStream in;
    private final String commonHeaders;
    private boolean reusable = true;

    Connection(URI node, String key, SSLSocketFactory tls) throws IOException {
        socket = connect(node, tls);
        in = new BufferedInputStream(socket.getInputStream());
        commonHeaders =
                " HTTP/1.1\r\nHost: " + node.getAuthority() + (key.isEmpty() ? "" : "\r\nAuthorization: Bearer " + key)
                        + "\r\nContent-Type: application/json\r\nContent-Length: ";
    }

    Response exchange(Request request, int timeoutMillis) throws IOException {
        send(request, request.body().length);
        socket.setSoTimeout(timeoutMillis);
        return readResponse(true);
    }

    /** Sends the head, and only this much of the body. */
    public void send(Request request, int bodyBytes) throws IOException {
        byte[] body = request.body();
        byte[] head = (request.method() + " " + request.target() + commonHeaders + body.length
                        + (isGzip(body) ? "\r\nContent-Encoding: gzip" : "") + "\r\n\r\n")
                .getBytes(US_ASCII);
        byte[] message = Arrays.copyOf(head, head.length + bodyBytes);
        System.arraycopy(body, 0, message, head.length, bodyBytes);
        socket.getOutputStream().write(message);
    }

    /** Reads an answer of any length without keeping it, and gives its status. */
    public int skipAnswer() throws IOException {
        return readResponse(false).status();
    }

    /** Reads an answer, of which a body that comes in chunks may be left out. */
    public Response readAnswer(boolean keepChunks) throws IOException {
        return readResponse(keepChunks);
    }

    /** Tells the node that nothing more will be sent. */
    public void closeOwnHalf() throws IOException {
        socket.shutdownOutput();
    }

    boolean isReusable() {
        return reusable;
    }

    @Override
    public void close() {
        try {
            socket.close();
        } catch (IOException alreadyBroken) {
            reusable = false;
        }
    }

    static boolean isSecure(URI node) {
        return "https".equals(node.getScheme());
    }

    static int portOf(URI node) {
        return node.getPort() >= 0 ? node.getPort() : isSecure(node) ? HTTPS_PORT : HTTP_PORT;
    }

    private static boolean isGzip(byte[] body) {
        return body.length > 1 && ((body[0] & 0xff) | ((body[1] & 0xff) << 8)) == GZIPInputStream.GZIP_MAGIC;
    }

    private static Socket connect(URI node, SSLSocketFactory tls) throws IOException {
        int port = portOf(node);
        var plain = new Socket();
        plain.setTcpNoDelay(true);
        plain.connect(new InetSocketAddress(node.getHost(), port), CONNECT_MILLIS);
        if (!isSecure(node)) {
            return plain;
        }
        var wrapped = (SSLSocket) tls.createSocket(plain, node.getHost(), port, true);
        SSLParameters parameters = wrapped.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        wrapped.setSSLParameters(parameters);
        return wrapped;
    }

    private Response readResponse(boolean keep) throws IOException {
        String statusLine = readLine();
        if (!statusLine.startsWith("HTTP/1.")) {
            throw new IOException("the answer is not HTTP");
        }
        int status = Integer.parseInt(statusLine.split(" ", 3)[1]);
        int length = 0;
        boolean chunked = false;
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            String[] header = line.toLowerCase(Locale.ROOT).split(":", 2);
            switch (header[0]) {
                case "content-length" -> length = Integer.parseInt(header[1].strip());
                case "transfer-encoding" -> chunked = true;
                case "connection" -> reusable = !header[1].contains("close");
                default -> {}
            }
        }
        return new Response(status, chunked ? readChunks(keep) : readFully(length));
    }

    private byte[] readChunks(boolean keep) throws IOException {
        var body = new ByteArrayOutputStream();
        int size;
        do {
            size = Integer.parseInt(readLine(), 16);
            if (keep) {
                body.writeBytes(readFully(size));
            } else {
                in.skipNBytes(size);
            }
            readLine();
        } while (size > 0);
        return body.toByteArray();
    }

    private byte[] readFully(int length) throws IOException {
        byte[] bytes = new byte[length];
        if (in.readNBytes(bytes, 0, length) < length) {
            throw new EOFException("the answer was cut short");
        }
        return bytes;
    }

    private String readLine() throws IOException {
        var line = new StringBuilder();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) {
                throw new EOFException("the connection was closed");
            }
            if (next != '\r') {
                line.append((char) next);
            }
        }
        return line.toString();
    }
}
