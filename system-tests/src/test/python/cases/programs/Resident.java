import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.ByteArrayOutputStream;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.spi.ToolProvider;

/** Runs the commands that it reads, each a line of JSON, and answers with the exit status and both outputs. */
public class Resident {
    public static void main(String[] none) throws Exception {
        ToolProvider twinlog = ToolProvider.findFirst("twinlog").orElseThrow();
        ObjectMapper json = new ObjectMapper();
        PrintStream answers = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        BufferedReader commands = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
        answers.println("ready");
        for (String line = commands.readLine(); line != null; line = commands.readLine()) {
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            ByteArrayOutputStream err = new ByteArrayOutputStream();
            System.setOut(new PrintStream(out, true));
            System.setErr(new PrintStream(err, true));
            PrintWriter stdout = new PrintWriter(System.out, true);
            PrintWriter stderr = new PrintWriter(System.err, true);
            int status = twinlog.run(stdout, stderr, json.readValue(line, String[].class));
            stdout.flush();
            stderr.flush();
            answers.println(json.writeValueAsString(List.of(status, out.toString(), err.toString())));
        }
        System.exit(0);
    }
}
