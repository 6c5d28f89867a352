package io.twinlog.lab.drill;

import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Policy;
import io.twinlog.lab.drill.plan.Policy.Automatic;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Gives a drill's link the settings of its profile's {@link Policy}. */
final class LinkPolicy {
    private static final String DEGRADE_AFTER = "2s";

    /** Longer than any fault, so that only the policy withholds a failover. */
    private static final String MAX_LOSS = "10m";

    private final Layout layout;
    private final Policy policy;
    private final Operator.Commands commands;
    private Automatic automatic = Automatic.OFF;

    LinkPolicy(Layout layout, Operator.Commands commands) {
        this.layout = layout;
        this.policy = layout.profile().policy();
        this.commands = commands;
    }

    void protect(Site writer) {
        if (!policy.holds()) {
            return;
        }
        String topics = IntStream.range(0, layout.profile().topics())
                .filter(layout::zeroLoss)
                .mapToObj(layout::topicName)
                .collect(Collectors.joining("|"));
        String groups = layout.groups().stream()
                .filter(layout::zeroLoss)
                .map(layout::kafkaName)
                .collect(Collectors.joining("|"));
        String degradeAfter = policy.zeroLoss() == Policy.ZeroLoss.DEGRADE ? DEGRADE_AFTER : "never";
        commands.run(
                        writer,
                        "link",
                        "alter",
                        "--zero-loss-topics=" + topics,
                        "--zero-loss-groups=" + groups,
                        "--degrade-after=" + degradeAfter)
                .orThrow();
    }

    /** Whether the standby is to fail over by itself in this step. */
    boolean isAutomatic(Step step) {
        return policy.automatic() != Automatic.OFF
                && step.losesRegion()
                && step != Step.FAILOVER_LATE
                && step != Step.FAILOVER_UNCLEAN;
    }

    /** A fault may silence the writer's region too, and a scenario has no place for the failover that would follow. */
    void prepare(Step step, Site writer) {
        Profile profile = layout.profile();
        boolean quiet = !profile.faultsInFlips() && (step == Step.SWITCHOVER || step == Step.REJOIN);
        Automatic wanted = quiet || isAutomatic(step) ? policy.automatic() : Automatic.OFF;
        if (wanted != automatic) {
            commands.run(writer, "link", "alter", "--auto-failover=" + wanted, "--max-loss=" + MAX_LOSS)
                    .orThrow();
            automatic = wanted;
        }
    }
}
