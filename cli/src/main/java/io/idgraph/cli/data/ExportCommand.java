package io.idgraph.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.idgraph.cli.remote.TenantScoped;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Export;
import io.idgraph.client.Remains;
import io.idgraph.connectors.file.ProfileTable;
import java.io.BufferedWriter;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = {
            "Write every profile at one position, as JSON Lines or CSV.",
            "The first JSON line has that position, and the cursor from which 'changes --after' carries on."
        })
public final class ExportCommand extends TenantScoped {
    enum Format {
        JSONL,
        CSV
    }

    @Option(
            names = "--format",
            paramLabel = "FORMAT",
            description = "jsonl (default), or csv for a table of identifier, profile_id and version.")
    private Format format = Format.JSONL;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Appears only once it is whole. Default: standard output.")
    private @Nullable Path output;

    @Option(
            names = "--remains",
            paramLabel = "DIR",
            description =
                    "For a tenant that cannot be recovered: write each shard's links, retractions and blocks to files there.")
    private @Nullable Path remainsDirectory;

    @Override
    public Integer call() throws IOException {
        if (remainsDirectory != null) {
            return saveRemains(remainsDirectory.toAbsolutePath());
        }
        try (Export export = tenant().export()) {
            Content content = format == Format.CSV ? out -> ProfileTable.write(export, out) : export::transferTo;
            if (output == null) {
                content.writeTo(new FileOutputStream(FileDescriptor.out));
            } else {
                save(output.toAbsolutePath(), content);
                terminal.remark("Wrote " + output + " as of position " + export.asOf() + ".");
            }
            if (format == Format.CSV) {
                terminal.remark("To keep the table up to date, follow changes --after " + export.cursor());
            }
        }
        return Exit.OK;
    }

    private int saveRemains(Path directory) throws IOException {
        if (output != null) {
            throw new IllegalArgumentException("give only one of --output and --remains");
        }
        if (format == Format.CSV) {
            throw new IllegalArgumentException("--remains writes events, which have no CSV form");
        }
        Remains remains = tenant().remains();
        Files.createDirectories(directory);
        for (Remains.Shard shard : remains.shards()) {
            // A folder is imported in the order of its names, so every shard's retractions come before any link.
            String name = "-shard-" + shard.shard() + "-at-" + shard.position() + ".jsonl";
            save(
                    directory.resolve("1-retractions" + name),
                    first -> save(directory.resolve("2-links" + name), last -> {
                        var retractions = new BufferedWriter(new OutputStreamWriter(first, UTF_8));
                        var links = new BufferedWriter(new OutputStreamWriter(last, UTF_8));
                        long events = remains.transferTo(shard, retractions, links);
                        retractions.flush();
                        links.flush();
                        terminal.remark("Wrote " + events + " events to " + directory.resolve("*" + name) + ".");
                    }));
        }
        if (remains.shards().isEmpty()) {
            terminal.remark("No shard has any records of the tenant.");
        }
        return Exit.OK;
    }

    private interface Content {
        void writeTo(OutputStream out) throws IOException;
    }

    private static void save(Path file, Content content) throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new IOException(file + " is not a regular file; leave out --output to write to standard output");
        }
        Path partial = Files.createTempFile(file.getParent(), file.getFileName() + ".", ".partial");
        try {
            try (var out = new FileOutputStream(partial.toFile())) {
                content.writeTo(out);
                out.getFD().sync();
            }
            Files.move(partial, file, ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partial);
        }
    }
}
