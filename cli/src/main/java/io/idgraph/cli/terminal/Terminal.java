package io.idgraph.cli.terminal;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command's output. Results go to standard output, and remarks to standard error. */
@Command
public final class Terminal {
    private static final Pattern CONTROL = Pattern.compile("\\p{Cc}");

    @Spec(Spec.Target.MIXEE)
    @SuppressWarnings("NullAway.Init")
    private CommandSpec command;

    public PrintWriter out() {
        return command.commandLine().getOut();
    }

    public void say(String line) {
        out().println(printable(line));
    }

    public void remark(String line) {
        command.commandLine().getErr().println(printable(line));
    }

    public void show(JsonNode answer) {
        out().println(answer.toPrettyString());
    }

    /** Identifiers are other people's text, and must not be able to steer the terminal. */
    public static String printable(String text) {
        return CONTROL.matcher(text).replaceAll("\uFFFD");
    }
}
