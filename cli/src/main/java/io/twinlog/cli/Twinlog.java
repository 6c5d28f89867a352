package io.twinlog.cli;

import io.twinlog.cli.quarantine.LostCommand;
import io.twinlog.cli.quarantine.QuarantineCommands;
import io.twinlog.client.Endpoint;
import io.twinlog.core.ErrorCode;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.store.Json;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The entry point: the list of commands, and how a failure becomes a sentence and an exit status. */
@Command(
        name = "twinlog",
        mixinStandardHelpOptions = true,
        versionProvider = Twinlog.Version.class,
        scope = ScopeType.INHERIT,
        sortOptions = false,
        abbreviateSynopsis = true,
        usageHelpWidth = 100,
        footerHeading = "%nExamples:%n",
        description =
                "Keeps a standby Kafka cluster in step with the writer, offset for offset, and flips between them.",
        footer = {"  twinlog demo", "  twinlog status --bootstrap-server west-1:9092"})
public final class Twinlog {
    static final int DONE = 0;
    static final int FAILED = 1;
    static final int WRONG_USAGE = 2;

    private static final List<Class<?>> COMMANDS = List.of(
            LinkCommands.class,
            StatusCommand.class,
            CheckCommand.class,
            FlipCommand.Switchover.class,
            FlipCommand.Failover.class,
            FlipCommand.Rejoin.class,
            FailbackCommand.class,
            ContinueAloneCommand.class,
            RehearsalCommands.class,
            OpenCommand.class,
            MigrateCommands.class,
            HistoryCommand.class,
            LostCommand.class,
            QuarantineCommands.class,
            VerifyCommand.class,
            PermissionsCommand.class,
            ConsoleCommand.class,
            WitnessCommand.class,
            SandboxCommands.class,
            CheckKafkaCommand.class,
            DemoCommand.class,
            DrillCommand.class,
            BenchCommand.class,
            CompletionCommand.class);

    private Twinlog() {}

    public static void main(String[] arguments) {
        System.exit(execute(arguments));
    }

    static int execute(String... arguments) {
        if (named(arguments).stream().anyMatch(ClusterCommand.class::isAssignableFrom)) {
            Warmup.start();
        }
        return commandLineFor(arguments).setOut(new StandardOutput()).execute(arguments);
    }

    /** Reading the flags of every command would take longer than a switchover does. */
    static CommandLine commandLineFor(String... arguments) {
        List<Class<?>> named = named(arguments);
        return commandLine(named.isEmpty() ? COMMANDS : named);
    }

    private static List<Class<?>> named(String... arguments) {
        return COMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
    }

    public static CommandLine commandLine() {
        return commandLine(COMMANDS);
    }

    private static CommandLine commandLine(List<Class<?>> commands) {
        CommandLine root = new CommandLine(new Twinlog());
        commands.forEach(root::addSubcommand);
        return withConverters(root)
                .setParameterExceptionHandler(Twinlog::wrongUsage)
                .setExecutionExceptionHandler(
                        (failure, command, parsed) -> fail(command, parsed.originalArgs(), explain(failure), FAILED));
    }

    private static CommandLine withConverters(CommandLine command) {
        return command.setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .registerConverter(Duration.class, Units::duration)
                .registerConverter(Endpoint.class, Addresses::endpoint)
                .registerConverter(Addresses.class, Addresses::parse);
    }

    /** Gives a command its flags, for another command to use it. */
    static <C> C parsed(C command, List<String> flags) {
        withConverters(new CommandLine(command)).parseArgs(flags.toArray(String[]::new));
        return command;
    }

    private static int wrongUsage(ParameterException failure, String[] arguments) {
        CommandLine command = failure.getCommandLine();
        List<String> similar =
                failure instanceof UnmatchedArgumentException unmatched ? unmatched.getSuggestions() : List.of();
        String next = similar.isEmpty()
                ? "see '" + command.getCommandSpec().qualifiedName() + " --help'."
                : "did you mean '" + similar.get(0) + "'?";
        String sentence = failure.getCause() instanceof Refusal refusal
                ? Futures.message(refusal)
                : failure.getMessage() + "; " + next;
        return fail(command, List.of(arguments), new Failure(sentence, ErrorCode.WRONG_USAGE), WRONG_USAGE);
    }

    record Failure(String error, String code) {}

    static Failure explain(Throwable failure) {
        Throwable cause = Futures.cause(failure);
        if (cause instanceof Refusal || cause instanceof NoAnswer) {
            return new Failure(
                    Futures.message(cause), cause instanceof Refusal refusal ? refusal.code() : ErrorCode.NO_ANSWER);
        }
        if (cause instanceof UncheckedIOException io) {
            return new Failure(
                    "A file could not be used (" + io.getCause() + "); check its path, its permissions and free space.",
                    ErrorCode.BAD_FILE);
        }
        cause.printStackTrace();
        return new Failure(
                "Twinlog failed unexpectedly (" + cause + "); please report it with the trace above.",
                ErrorCode.UNEXPECTED);
    }

    private static int fail(CommandLine command, List<String> arguments, Failure failure, int status) {
        command.getErr().println(Text.printable(failure.error()));
        if (arguments.contains("--json")) {
            command.getOut().println(Json.write(failure));
        }
        return status;
    }

    static final class Version implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"Twinlog " + Twinlog.class.getPackage().getImplementationVersion()};
        }
    }
}
