# A warning of the JVM lands in a command's answer

IDs: suite-1.
State: fixed.
Found by: a model running the whole suite, in `GroupRacesIT`.

**How it showed.** The JSON of a `failover` began with a line like `[0.001s]...`, and could not be parsed. The rest of that line was not kept, so which warning it was is not known.

**Cause.** The JVM logs its warnings to standard output. `bin/twinlog` turned them off only once it had a class archive, which `lost`, `verify` and `quarantine` never have. The sandbox's own commands did not either.

**Fix.** Both always turn them off. `-Xlog` in `TWINLOG_OPTS` turns them on again.

**Test.** `GuardsIT.aWarningOfTheJvmStaysOutOfTheAnswer`. Its command printed the warning before the fix.
