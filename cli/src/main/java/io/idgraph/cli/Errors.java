package io.idgraph.cli;

import io.idgraph.cli.terminal.Exit;
import io.idgraph.cli.terminal.Terminal;
import io.idgraph.client.IdgraphException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.UnmatchedArgumentException;

/** Prints what a user can put right as one line. Only a bug gets a stack trace. */
final class Errors {
    private Errors() {}

    static int usage(ParameterException e, String[] unusedArguments) {
        CommandLine command = e.getCommandLine();
        if (command.getParent() == null && !(e instanceof UnmatchedArgumentException)) {
            command.usage(command.getErr());
            return Exit.USAGE;
        }
        command.getErr().println("idgraph: " + e.getMessage());
        UnmatchedArgumentException.printSuggestions(e, command.getErr());
        command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
        return Exit.USAGE;
    }

    static int failure(Exception e, CommandLine command, CommandLine.ParseResult unusedArguments) throws Exception {
        String message = describe(e instanceof UncheckedIOException ? e.getCause() : e);
        if (message == null) {
            throw e;
        }
        command.getErr().println("idgraph: " + message);
        return e instanceof IllegalArgumentException ? Exit.USAGE : Exit.FAILED;
    }

    private static @Nullable String describe(@Nullable Throwable e) {
        return switch (e) {
            case NoSuchFileException missing -> missing.getFile() + ": no such file or directory";
            case AccessDeniedException denied -> denied.getFile() + ": permission denied";
            case FileAlreadyExistsException taken -> taken.getFile() + ": a file is in the way";
            case IdgraphException rejected -> Terminal.printable(rejected.getMessage() + " (" + rejected.code() + ")");
            case IOException failed -> failed.getMessage();
            case IllegalArgumentException wrong -> wrong.getMessage();
            case null, default -> null;
        };
    }
}
