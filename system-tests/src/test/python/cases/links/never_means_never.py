"""Only an operator's order lets the writer of a link with `--degrade-after never` go on alone, and no command confirms a policy
that is not in force."""

import json

from lib import attempt, main, need, pair, until
from nodes import acknowledged, checked, restart
from synchronous import await_zero_loss, make_synchronous


def altered(p, *flags):
    return attempt("link", "alter", "--bootstrap-server", p.east, "--json", *flags)


def need_refusal(p, words, *flags):
    done = altered(p, *flags)
    need(
        words in json.loads(done.stdout).get("error", ""), f"link alter {flags} exits {done.returncode}: {done.stdout}"
    )


def check():
    with pair("--combined", "--mode", "sync") as p:
        p.topics(pay=1)
        make_synchronous(p, "never")
        need_refusal(p, "--degrade-after 1s", "--exclude-groups", "scratch")

        p.act("kill", "west")
        restart(p, "east")
        until(lambda: p.command("status", p.east)["takes_writes"], "the writer has its lease")
        need(not acknowledged(p.east, "pay", 5), "a write was acknowledged without the standby")
        until(lambda: "writes-wait" in checked(p.east)[1], "check says that writes wait")
        done = altered(p, "--degrade-after", "1s")
        need(done.returncode == 0, f"a restarted writer cannot let its link degrade: {done.stdout}")
        need(acknowledged(p.east, "pay", 40), "writes still wait")
        need_refusal(p, "does not wait for its standby now", "--degrade-after", "never")

        p.act("start", "west")
        await_zero_loss(p)
        p.command("link alter", p.east, "--exclude-groups", "scratch", "--degrade-after", "never")
        p.lag()
        need(not acknowledged(p.east, "pay", 3), "a write was acknowledged behind a cut line, just after a change")
        causes = [each["summary"] for each in p.command("history", p.east)["events"] if each["kind"] == "degraded"]
        need(any("link alter" in cause for cause in causes), f"the history lacks the change's degrading: {causes}")

        p.act("heal", "east")
        p.command("link alter", p.east, "--mode", "async", "--degrade-after", "1s")
        p.lag()
        need_refusal(p, "the standby has not heard", "--mode", "sync")
        return "each policy that was confirmed was in force"


main(check)
