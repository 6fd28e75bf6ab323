package io.idgraph.cli.data;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.idgraph.cli.remote.TenantScoped;
import io.idgraph.cli.terminal.Exit;
import io.idgraph.client.Export;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "export",
        description = {
            "Write every profile at one position, as JSON Lines.",
            "The first line has that position, and the cursor from which 'changes --after' carries on."
        })
public final class ExportCommand extends TenantScoped {
    @Option(
            names = {"-o", "--output"},
            paramLabel = "FILE",
            description = "Appears only once it is whole. Default: standard output.")
    private @Nullable Path output;

    @Override
    public Integer call() throws IOException {
        try (Export export = tenant().export()) {
            if (output == null) {
                export.transferTo(new FileOutputStream(FileDescriptor.out));
            } else {
                save(export, output.toAbsolutePath());
                terminal.remark("Wrote " + output + " as of position " + export.asOf() + ".");
            }
        }
        return Exit.OK;
    }

    private static void save(Export export, Path file) throws IOException {
        if (Files.exists(file) && !Files.isRegularFile(file)) {
            throw new IOException(file + " is not a regular file; leave out --output to write to standard output");
        }
        Path partial = Files.createTempFile(file.getParent(), file.getFileName() + ".", ".partial");
        try {
            try (var out = new FileOutputStream(partial.toFile())) {
                export.transferTo(out);
                out.getFD().sync();
            }
            Files.move(partial, file, ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(partial);
        }
    }
}
