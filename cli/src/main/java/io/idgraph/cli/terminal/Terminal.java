package io.idgraph.cli.terminal;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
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

    /** The same without Jackson's data binding, which takes longer to load than a lookup takes. */
    public void show(byte[] answer) throws IOException {
        var json = new JsonFactory();
        var text = new StringWriter();
        try (JsonParser in = json.createParser(answer);
                JsonGenerator pretty = json.createGenerator(text).useDefaultPrettyPrinter()) {
            in.nextToken();
            pretty.copyCurrentStructure(in);
        } catch (JsonProcessingException e) {
            throw new IOException("the answer is cut short or is not idgraph's", e);
        }
        out().println(text);
    }

    /** Identifiers are other people's text, and must not be able to steer the terminal. */
    public static String printable(String text) {
        return CONTROL.matcher(text).replaceAll("\uFFFD");
    }
}
