"""Only an operator's order lets the writer of a link with `--degrade-after never` go on alone, and no command confirms a policy
that is not in force."""

import json
import os
import signal
from pathlib import Path

from lib import attempt, expect, main, pair, until
from nodes import Log, acknowledged, begin, checked, pids, restart
from synchronous import await_zero_loss, make_synchronous


def altered(p, *flags):
    return attempt("link", "alter", "--bootstrap-server", p.east, "--json", *flags)


def expect_refusal(p, words, *flags):
    done = altered(p, *flags)
    expect(
        words in json.loads(done.stdout).get("error", ""),
        f"link alter {flags} exits {done.returncode}: {done.stdout[:300]}",
    )


def restart_without_the_standby(p):
    p.act("kill", "west")
    restart(p, "east")
    until(lambda: p.command("status", p.east)["takes_writes"], "the writer has its lease")
    expect(not acknowledged(p.east, "pay", 5), "a write was acknowledged without the standby")
    expect(any("writes-wait" in checked(p.east)[1] for _ in range(20)), "check does not say that writes wait")
    done = altered(p, "--degrade-after", "1s")
    if expect(done.returncode == 0, f"a restarted writer cannot let its link degrade: {done.stdout}"):
        expect(acknowledged(p.east, "pay", 40), "writes still wait")
        for more in [], ["--dry-run"]:
            expect_refusal(p, "does not wait for its standby now", "--degrade-after", "never", *more)
    p.act("start", "west")
    await_zero_loss(p)


def change_and_cut_the_line(p):
    p.command("link alter", p.east, "--exclude-groups", "other", "--degrade-after", "never")
    p.lag()
    expect(not acknowledged(p.east, "pay", 3), "a write was acknowledged behind a cut line, just after a change")
    causes = [each["summary"] for each in p.command("history", p.east)["events"] if each["kind"] == "degraded"]
    expect(any("link alter" in cause for cause in causes), f"the history lacks the change's degrading: {causes}")
    p.act("heal", "east")


def change_unheard(p):
    p.command("link alter", p.east, "--mode", "async", "--degrade-after", "1s")
    p.lag()
    expect_refusal(p, "the standby has not heard", "--mode", "sync")
    for _ in range(2):
        expect_refusal(p, "the standby has not heard", "--exclude-principals", "auditor")
    for setting in "mode: sync", "exclude-principals: auditor":
        file = Path(p.folder, "links.yaml")
        file.write_text(f"links: [{{link: main, {setting}}}]")
        done = attempt("link", "apply", "--bootstrap-server", p.east, "-f", file)
        expect("the standby has not heard" in done.stderr, f"link apply of {setting}: {done.stdout} {done.stderr}")
    p.act("heal", "east")


def lose_the_new_writer(p):
    log, new_writer = Log(p, "east"), set(pids(p, "west"))
    order = begin("switchover", "--bootstrap-server", p.west)
    log.wait_for("the standby holds the final point")
    for pid in new_writer:
        os.kill(pid, signal.SIGKILL)
    order.kill()
    if expect(not acknowledged(p.clients, "pay", 25), "the old writer took the link back, and wrote without a standby"):
        expect(p.command("failover", p.east)["lossless"], "taking the link back is not called lossless")


def check():
    with pair("--combined", "--mode", "sync", rtt_ms=150) as p:
        p.topics(pay=1)
        make_synchronous(p, "never")
        expect_refusal(p, "--degrade-after 1s", "--exclude-groups", "scratch")
        await_zero_loss(p)
        restart_without_the_standby(p)
        change_and_cut_the_line(p)
        change_unheard(p)
        await_zero_loss(p)
        make_synchronous(p, "never")
        lose_the_new_writer(p)
        return "each policy that was confirmed was in force"


main(check)
