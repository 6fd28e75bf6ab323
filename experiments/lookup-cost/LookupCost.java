import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.idgraph.client.Routes;

/** The servers' CPU time for one lookup, with 64 connections to one server that each wait for their last answer. */
static final int CONNECTIONS = 64;
static final double MICROS_PER_TICK = 10_000;
static final String USAGE = """
        LookupCost.java DUMP SECONDS PIDS valkey PORT
        LookupCost.java DUMP SECONDS PIDS whole|spread at_least|default routed|any URL KEY""";

record Lookup(String tenant, String identifier) {}

void main(String[] args) throws Exception {
    if (args.length != 5 && args.length != 8) {
        throw new IllegalArgumentException(USAGE);
    }
    List<Lookup> lookups = new ArrayList<>();
    var json = new ObjectMapper();
    try (Stream<String> lines = Files.lines(Path.of(args[0]))) {
        for (String line : lines.filter(text -> text.contains("\"op\":\"lookup\"")).toList()) {
            JsonNode lookup = json.readTree(line);
            lookups.add(new Lookup(lookup.get("tenant").asText(), lookup.get("identifier").asText()));
        }
    }
    int seconds = Integer.parseInt(args[1]);
    if (args[3].equals("valkey")) {
        int port = Integer.parseInt(args[4]);
        // As in the dump, a fifth stay unknown.
        drive(port, commands(lookups.subList(0, lookups.size() * 4 / 5), "SET", "p0123456789abcdef 1234567 5"), 3);
        Collections.shuffle(lookups, new Random(1));
        time(port, commands(lookups, "GET"), seconds, args[2]);
        return;
    }
    URI node = URI.create(args[6]);
    var connection = node.resolve("/v1/routes").toURL().openConnection();
    connection.setRequestProperty("Authorization", "Bearer " + args[7]);
    byte[] table = connection.getInputStream().readAllBytes();
    Routes routes = Routes.parse(table);
    JsonNode spread = json.readTree(table).get("slots");
    List<byte[]> requests = lookups.stream()
            .filter(lookup -> spread.has(lookup.tenant()) == args[3].equals("spread"))
            .filter(lookup -> args[5].equals("any")
                    || routes.forLookup(lookup.tenant(), lookup.identifier()).getFirst().getPort() == node.getPort())
            .map(lookup -> "GET /v1/tenants/%s/resolve?identifier=%s%s HTTP/1.1\r\nHost: %s\r\nAuthorization: Bearer %s\r\n\r\n"
                    .formatted(
                            lookup.tenant(),
                            URLEncoder.encode(lookup.identifier(), UTF_8),
                            args[4].equals("at_least") ? "&at_least=1" : "",
                            node.getAuthority(),
                            args[7])
                    .getBytes(UTF_8))
            .toList();
    time(node.getPort(), requests, seconds, args[2]);
}

List<byte[]> commands(List<Lookup> lookups, String verb, String... value) {
    return lookups.stream()
            .map(lookup -> Stream.concat(Stream.of(verb, lookup.tenant() + "/" + lookup.identifier()), Stream.of(value))
                    .map(word -> "$" + word.getBytes(UTF_8).length + "\r\n" + word + "\r\n")
                    .collect(Collectors.joining("", "*" + (2 + value.length) + "\r\n", ""))
                    .getBytes(UTF_8))
            .toList();
}

void time(int port, List<byte[]> requests, int seconds, String pids) throws IOException {
    drive(port, requests, 2);
    long before = ticks(pids);
    long answers = drive(port, requests, seconds);
    IO.println("%.1f us of CPU a lookup, %d a second"
            .formatted((ticks(pids) - before) * MICROS_PER_TICK / answers, answers / seconds));
}

/** Each answer is small enough to come in one piece. */
long drive(int port, List<byte[]> requests, int seconds) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocateDirect(4096);
    int sent = 0;
    try (Selector selector = Selector.open()) {
        for (int i = 0; i < CONNECTIONS; i++) {
            SocketChannel socket = SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
            socket.register(selector, SelectionKey.OP_READ);
            socket.write(buffer.clear().put(requests.get(sent++ % requests.size())).flip());
        }
        for (long end = System.nanoTime() + seconds * 1_000_000_000L; System.nanoTime() < end; ) {
            selector.select(100);
            for (SelectionKey ready : selector.selectedKeys()) {
                SocketChannel socket = (SocketChannel) ready.channel();
                socket.read(buffer.clear());
                requireAnswer(UTF_8.decode(buffer.flip().limit(Math.min(buffer.limit(), 12))).toString());
                socket.write(buffer.clear().put(requests.get(sent++ % requests.size())).flip());
            }
            selector.selectedKeys().clear();
        }
        for (SelectionKey key : selector.keys()) {
            key.channel().close();
        }
    }
    return sent - CONNECTIONS;
}

void requireAnswer(String start) {
    if (!start.equals("HTTP/1.1 200") && !start.equals("HTTP/1.1 404") && !start.startsWith("$") && !start.startsWith("+")) {
        throw new IllegalStateException("not an answer: " + start);
    }
}

long ticks(String pids) throws IOException {
    long ticks = 0;
    for (String pid : pids.split(",")) {
        String stat = Files.readString(Path.of("/proc", pid, "stat"));
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
        ticks += Long.parseLong(fields[11]) + Long.parseLong(fields[12]);
    }
    return ticks;
}
