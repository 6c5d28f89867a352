package io.twinlog.core.sim;

/**
 * A weaker reading of one rule. Each is made by having the simulated world misbehave on the real code's behalf, so the
 * product holds no switch for any of them.
 */
enum Weakening {
    NONE,
    /** The standby opens once it holds the final point, while the writer may still reopen on its timeout. */
    ABORT_ON_TIMEOUT,
    /** A writer that has not armed its standby writes without a lease. */
    LEASELESS,
    /** The new writer grants its own leases, although the old one handed over armed. */
    ALONE_AFTER_HANDOVER,
    /** A standby that fails over grants its own leases even if it may be a backup, or have missed a handover. */
    ALONE_AFTER_ANY_FAILOVER,
    /** A writer grants its own leases whenever its disks say that it has no armed standby. */
    STORED_STATE_GRANTS,
    /** A cluster that was installed again serves applications. */
    NEW_CLUSTER_IS_OPEN,
    /** The witness grants a later generation while a lease that it gave the other cluster may run. */
    WITNESS_GRANTS_BOTH,
    /** A writer stays in office although its standby knows a later term. Nobody writes again. */
    RESTORED_WRITER_STAYS,
    /** A replacement gives no tenure, so the standby that it replaced passes for the new one. */
    NAMESAKE_COUNTS,
    /** The witness's grants leave out the standby's stamp. */
    WITNESS_NAMES_NO_STAMP,
    /** The standby's grants leave it out. */
    STANDBY_NAMES_NO_STAMP,
    /** An acceptance goes on at the stamp that a grantor named, although the standby may be further. */
    ACCEPTS_AT_THE_NAMED_STAMP,
    /** A writer's broker serves readers before its first lease. */
    WRITER_SERVES_FROM_ITS_START,
    /** The witness expects of a standby only the stamp that it last told. */
    WITNESS_EXPECTS_THE_LAST_WORD,
    /** A broker vouches for its cluster's metadata although nobody has confirmed its own. */
    ANY_FELLOW_CONFIRMS,
    /** A standby takes the witness's word although its disks lack their last pulse. */
    ANY_DISK_IS_CURRENT,
    /** A standby that is not confirmed takes the writer's stamp. */
    UNCONFIRMED_STAMP_RISES,
    /** A failover waits out the lease of the standby's own settings, whatever the writer asked for. */
    STANDBYS_LEASE_WAITED_OUT,
    /** An automatic failover counts the loss until the last grant, and not until that lease ended. */
    LOSS_ENDS_AT_LAST_GRANT,
    /** An automatic failover goes by the standby's own grants, and does not ask the witness. */
    CUT_LINE_IS_SILENCE,
    /** A take-back keeps open transactions if this cluster granted nothing, whatever the witness did. */
    RESUMES_BY_OWN_GRANTS,
    /** A standby that holds goes on granting. */
    HOLD_GRANTS,
    /** The witness seals for a hold although it has granted since the standby looked. */
    WITNESS_SEALS_ANYWAY,
    /** A switchover's rehearsal finds nothing, whatever the cut will do. */
    REHEARSAL_PASSES,
    /** A broker lists a copy for the early proof although its cut would fall short. */
    UNFIT_COPY_IS_LISTED,
    /** A look that was taken after the fence proves the final point, whatever it found. */
    ANY_LOOK_PROVES,
    /** A restarted witness believes an introduction that was meant for an earlier boot. */
    STALE_HELLO,
    /** The witness is sealed before the standby's own seal is committed, and not again. */
    WITNESS_SEALED_FIRST,
    /** A restarted witness takes it that nothing was granted before its start. */
    WITNESS_FORGETS_GRANTS,
    /** A new controller takes it that nothing was granted before it took over. */
    CONTROLLER_FORGETS_GRANTS,
    /** The wait counts from the witness's last grant alone. */
    ONLY_WITNESS_WAITED_OUT,
    /** The wait counts from the standby's last grant alone. */
    ONLY_STANDBY_WAITED_OUT,
    /** A deposed controller answers reads. */
    DEPOSED_GRANTS,
    /** A switchover takes a broker that does not answer to be fenced. */
    SILENCE_CONFIRMS_FENCE,
    /** A failover takes a broker that is slow to have synced its logs. */
    SILENCE_CONFIRMS_SYNC,
    /** A switchover takes a standby that does not answer to be merely slow. */
    SILENCE_IS_SLOWNESS,
    /** A new link or witness is armed although a broker has not heard of it. */
    SILENCE_CONFIRMS_LINK,
    /** A writer that is told to disarm grants its own leases at once, without the standby's consent. */
    DISARMS_WITHOUT_CONSENT,
    /** A standby is armed again while its writer's last own lease may run. */
    ARMS_AT_ONCE,
    /** A broker takes leases from whichever witness it reaches. */
    ANY_WITNESS_GRANTS,
    /** A new pin is settled although a broker has not heard of it. */
    SILENCE_CONFIRMS_PIN,
    /** A broker that is cut off from its controller keeps its pin for ever. */
    PIN_NEVER_LAPSES,
    /** A broker goes beyond its receipts once its metadata says DEGRADED, whatever its lease. */
    METADATA_LETS_PASS,
    /** A restarted witness takes it that the writer had no degraded lease before its start, and keeps its pin. */
    WITNESS_FORGETS_DEGRADING,
    /** A standby grants a degraded lease while it calls itself level. */
    LEVEL_GRANTS_DEGRADED,
    /** A return takes a broker that does not answer to be holding. */
    SILENCE_CONFIRMS_RETURN,
    /** The witness seals for a lossless failover although the writer has degraded since the standby looked. */
    SEAL_IGNORES_DEGRADING,
    /** A standby believes its stored LEVEL after all its brokers have restarted. */
    LEVEL_OUTLIVES_A_RESTART,
    /** A standby is level once it has the ends that the writer had when it began to return. */
    ENDS_FROM_BEFORE_HOLDING,
    /** A copy drops records without a word. */
    DROPS_WHILE_LEVEL,
    /** A broker degrades the link if its own logs are whole. */
    DOUBT_STAYS_LOCAL,
    /** A take-back counts on the raise that used to begin at the handover. */
    TAKE_BACK_TRUSTS_AN_EARLY_RAISE,
    /** A change of settings degrades a link that never should. */
    CHANGE_IGNORES_NEVER,

    /** A broker of an ordered writer passes its receipts as soon as it sees DEGRADED. */
    PASSES_WHILE_STOPPING,

    /** A broker confirms that it has stopped vouching, whatever it has seen. */
    ANY_VIEW_STOPS,

    /** A standby's broker confirms that it asks for vouchers, whatever it has seen. */
    ANY_VIEW_BEGINS_THE_ORDER,

    /** It confirms that its copies stand still, whatever it has seen. */
    ANY_VIEW_STANDS_STILL,

    /** A writer ends its stop although a transaction log has no leader, and the standby has not heard. */
    STOPS_BESIDE_A_FENCED_COORDINATOR;

    boolean ordered() {
        return compareTo(PASSES_WHILE_STOPPING) >= 0;
    }

    boolean synchronous() {
        return compareTo(METADATA_LETS_PASS) >= 0;
    }

    /** Whether a story shows it, since chance seldom does. */
    boolean hasStory() {
        return ordered() || this == LEVEL_GRANTS_DEGRADED || this == TAKE_BACK_TRUSTS_AN_EARLY_RAISE;
    }

    /** Where the rule matters, so that the search is short. */
    World.Theme theme() {
        return switch (this) {
            case ALONE_AFTER_ANY_FAILOVER,
                    STORED_STATE_GRANTS,
                    NAMESAKE_COUNTS,
                    NEW_CLUSTER_IS_OPEN,
                    WITNESS_GRANTS_BOTH,
                    WITNESS_NAMES_NO_STAMP,
                    STANDBY_NAMES_NO_STAMP,
                    ACCEPTS_AT_THE_NAMED_STAMP,
                    WRITER_SERVES_FROM_ITS_START,
                    WITNESS_EXPECTS_THE_LAST_WORD,
                    ANY_FELLOW_CONFIRMS,
                    UNCONFIRMED_STAMP_RISES,
                    ANY_DISK_IS_CURRENT,
                    RESTORED_WRITER_STAYS -> World.Theme.FORGETTING;
            case LOSS_ENDS_AT_LAST_GRANT, CUT_LINE_IS_SILENCE, HOLD_GRANTS, WITNESS_SEALS_ANYWAY ->
                World.Theme.UNATTENDED;
            case ANY_WITNESS_GRANTS, SILENCE_CONFIRMS_PIN, PIN_NEVER_LAPSES -> World.Theme.TWO_WITNESSES;
            default -> World.Theme.FAULTS;
        };
    }

    Promises.Invariant breaks() {
        return switch (this) {
            case RESTORED_WRITER_STAYS -> Promises.Invariant.CONVERGES;
            case NAMESAKE_COUNTS -> Promises.Invariant.REPLACED_COUNTS_FOR_NOTHING;
            case LOSS_ENDS_AT_LAST_GRANT, CUT_LINE_IS_SILENCE -> Promises.Invariant.AUTOMATIC_ONLY_WITHIN_BOUND;
            case HOLD_GRANTS, WITNESS_SEALS_ANYWAY -> Promises.Invariant.UNORDERED_SEAL_STOPS_NO_WRITER;
            case WITNESS_NAMES_NO_STAMP, STANDBY_NAMES_NO_STAMP -> Promises.Invariant.KNOWN_BACKUP_TAKES_NO_RECORDS;
            case ACCEPTS_AT_THE_NAMED_STAMP -> Promises.Invariant.ONE_CHOICE_A_RESTORE;
            case WRITER_SERVES_FROM_ITS_START,
                    WITNESS_EXPECTS_THE_LAST_WORD,
                    ANY_FELLOW_CONFIRMS,
                    ANY_DISK_IS_CURRENT,
                    UNCONFIRMED_STAMP_RISES -> Promises.Invariant.OLD_METADATA_SERVES_NOBODY;
            case REHEARSAL_PASSES, UNFIT_COPY_IS_LISTED, ANY_LOOK_PROVES -> Promises.Invariant.SWITCHOVER_LOSES_NOTHING;
            case RESUMES_BY_OWN_GRANTS -> Promises.Invariant.RESUMES_ONLY_IF_UNTOUCHED;
            case SILENCE_CONFIRMS_SYNC -> Promises.Invariant.CUT_IS_DURABLE;
            case SILENCE_IS_SLOWNESS -> Promises.Invariant.NO_LONG_PAUSE_FOR_THE_SILENT;
            case DOUBT_STAYS_LOCAL, CHANGE_IGNORES_NEVER -> Promises.Invariant.ONLY_A_NAMED_CAUSE_DEGRADES;
            case TAKE_BACK_TRUSTS_AN_EARLY_RAISE -> Promises.Invariant.RAISED_BEFORE_LEADING;
            case PASSES_WHILE_STOPPING, ANY_VIEW_STOPS, STOPS_BESIDE_A_FENCED_COORDINATOR ->
                Promises.Invariant.NOBODY_VOUCHES_FALSELY;
            case ANY_VIEW_BEGINS_THE_ORDER -> Promises.Invariant.ORDER_BEGINS_ON_EVERY_BROKER;
            case ANY_VIEW_STANDS_STILL -> Promises.Invariant.BASES_FOLLOW_A_STANDSTILL;
            case DROPS_WHILE_LEVEL -> Promises.Invariant.NOT_LEVEL_BEFORE_A_DROP;
            default -> synchronous() ? Promises.Invariant.LOSSLESS_TAKES_NOTHING_BACK : Promises.Invariant.ONE_WRITER;
        };
    }
}
