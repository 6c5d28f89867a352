package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.store.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** Mistakes that the command line catches with no cluster. */
class UsageTest {
    private record Run(int status, String out, String err) {}

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            status | Missing required option: '--bootstrap-server
            status --bootstrap-server east | 'east' is not HOST:PORT
            status --bootstrap-server east:99999 | 'east:99999' is not HOST:PORT
            swichover | did you mean 'switchover'?
            switchover --bootstrap-server a:1 --dryrun | did you mean '--dry-run'?
            switchover --bootstrap-server a:1 --timeout soon | 'soon' is not a time
            link alter --bootstrap-server a:1 --mode fast | --mode
            link alter --bootstrap-server a:1 --degrade-after soon | 'soon' is not a time
            failback --bootstrap-server a:1 | 'twinlog rejoin', then 'twinlog switchover'
            rehearsal serve --bootstrap-server a:1 --heap 400 | '400' is not a heap size
            link | see 'twinlog link --help'
            sandbox up --dir d --brokers 0 | choose from 1 to 64
            """)
    void wrongUsageGetsOneSentenceAndStatusTwo(String command, String expected) {
        Run run = run(command.split(" "));

        assertThat(run.status).isEqualTo(2);
        assertThat(run.err)
                .contains(expected)
                .doesNotContain("Exception", "Refusal", ".;")
                .hasLineCount(1);
        assertThat(run.out).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"400MB,381m", "2g,2048m", "768M,768m", "1.5 GB,1430m"})
    void aHeapIsWrittenAsTheJvmNeedsIt(String typed, String given) {
        var serve = Twinlog.parsed(new RehearsalCommands.Serve(), List.of("--bootstrap-server=a:1", "--heap=" + typed));

        assertThat(serve.heap).isEqualTo(given);
    }

    @Test
    void anAddressWhereNothingListensIsNamedInTextAndInJson() throws IOException {
        String address;
        try (ServerSocket closedAtOnce = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            address = "127.0.0.1:" + closedAtOnce.getLocalPort();
        }

        Run run = run("failover", "--json", "--bootstrap-server", address);

        assertThat(run.status).isEqualTo(1);
        assertThat(run.err)
                .contains("nothing listens at " + address, "check the address")
                .hasLineCount(1);
        assertThat(Json.TEXT.readTree(run.out).get("error").asText()).isEqualTo(run.err.strip());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            UTF-8 | security.protocol=SASL_PLAINTEXT | add sasl.jaas.config
            UTF-8 | security.protocol=SASL_PLAINTEXT;sasl.mechanism=scram-sha-512 | write SCRAM-SHA-512
            UTF-8 | security.protocol\u00A0=\u00A0SSL | no-break space
            UTF-16LE | security.protocol=SSL | is UTF-16
            UTF-16 | security.protocol=SSL | is UTF-16
            ISO-8859-1 | ssl.key.password=\u00E9t\u00E9 | not UTF-8
            """)
    void unusableClientSettingsAreRefusedWithTheirCause(String charset, String lines, String cause, @TempDir Path dir)
            throws IOException {
        Path file = Files.writeString(dir.resolve("c.properties"), lines.replace(';', '\n'), Charset.forName(charset));

        Run run = run("status", "--bootstrap-server", "127.0.0.1:1", "--command-config", file.toString());

        assertThat(run.status).isEqualTo(1);
        assertThat(run.err).contains(cause).hasLineCount(1);
    }

    @Test
    void aWaitThatIsTooShortIsRefusedBeforeALinkIsMade() {
        String create = "link create --bootstrap-server 127.0.0.1:1 --standby 127.0.0.1:1 --witness http://127.0.0.1:1";

        assertThat(run((create + " --mode sync --degrade-after 10ms").split(" ")).err)
                .contains("give --degrade-after 1s or more");
        assertThat(run((create + " --mode sync --degrade-after never").split(" ")).err)
                .contains("nothing listens");
    }

    @Test
    void aMisspeltClientSettingIsNamedWithItsNearestMatch(@TempDir Path dir) throws IOException {
        Path file = Files.writeString(dir.resolve("c.properties"), "\uFEFFsecurity.protocl = SSL \r\n");

        Run run = run("status", "--bootstrap-server", "127.0.0.1:1", "--command-config", file.toString());

        assertThat(run.err).contains("'security.protocl'", "'security.protocol'");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ssl.keystore.location="a.p12" | quotes around the value of ssl.keystore.location
            client.subjects=CN=a\u00A0b | no-break space in the value of client.subjects
            hunter2 | a line that is no setting
            """)
    void aSettingThatWouldBeMisreadIsRefusedWithoutItsValue(String line, String cause, @TempDir Path dir)
            throws IOException {
        Path file = Files.writeString(dir.resolve("w.properties"), line);

        Run run = run("witness", "--listen", "127.0.0.1:0", "--config", file.toString());

        assertThat(run.err).contains(cause).doesNotContain("hunter2");
    }

    @Test
    void aSandboxLeavesSomeoneElsesFilesAlone(@TempDir Path dir) throws IOException {
        Path kept = Files.writeString(Files.createDirectory(dir.resolve("east")).resolve("notes"), "mine");
        Files.writeString(dir.resolve("sandbox.json"), "{}");

        assertThat(run("sandbox", "down", "--dir", dir.toString()).err).contains("does not describe a sandbox");
        assertThat(run("sandbox", "up", "--dir", dir.toString()).err).contains("does not describe a sandbox");
        assertThat(kept).hasContent("mine");
    }

    @Test
    void everyCommandTakesJsonAndIsInTheManual() throws IOException {
        StringBuilder manual = new StringBuilder();
        try (var pages = Files.newDirectoryStream(Path.of("../docs"), "*.md")) {
            for (Path page : pages) {
                manual.append(Files.readString(page));
            }
        }
        List<CommandSpec> commands =
                leaves(Twinlog.commandLine()).map(CommandLine::getCommandSpec).toList();

        assertThat(commands).isNotEmpty().allMatch(command -> command.findOption("--json") != null);
        assertThat(commands.stream()
                        .map(command -> command.qualifiedName().replace("twinlog ", ""))
                        .filter(name -> !manual.toString().contains(name)))
                .as("commands that docs/ does not mention")
                .isEmpty();
    }

    @Test
    void everyExampleInTheHelpParses() {
        List<String> examples = leaves(Twinlog.commandLine())
                .flatMap(command -> String.join(
                                "\n", command.getCommandSpec().usageMessage().footer())
                        .replace("\\\n", " ")
                        .lines())
                .map(line -> line.replaceAll("'[^']*'", "quoted")
                        .replaceAll(" [>|#] .*", "")
                        .strip())
                .filter(line -> line.startsWith("twinlog "))
                .toList();

        assertThat(examples)
                .hasSizeGreaterThan(20)
                .allSatisfy(example -> assertThat(Twinlog.commandLine()
                                .parseArgs(
                                        example.substring("twinlog ".length()).split(" +"))
                                .hasSubcommand())
                        .isTrue());
    }

    private static Stream<CommandLine> leaves(CommandLine command) {
        return command.getSubcommands().isEmpty()
                ? Stream.of(command)
                : command.getSubcommands().values().stream().flatMap(UsageTest::leaves);
    }

    private static Run run(String... arguments) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int status = Twinlog.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(arguments);
        return new Run(status, out.toString(), err.toString());
    }
}
