"""Java members with by_duration begin behind a cut line, and are busy through a failover that comes within five minutes of another.
They must get all that the new writer took meanwhile. CONTROL=1: the first flip is a switchover."""

import time

from lib import CONTROL, Java, attempt, main, missing, named, need, pair, say, until, write
from polling import finish


def check():
    with pair("--combined") as p:
        p.topics(t=1)
        write(p.east, "t", named("before", 0, 10))
        p.settle()
        if CONTROL:
            p.command("switchover", p.west)
        else:
            p.command("failover", p.west, "--depose-live-writer")
            p.command("rejoin", p.east)
        say("first flip")
        until(lambda: attempt("check", "--bootstrap-server", p.east).returncode == 0, "east ready", 90)
        p.act("cut", "west", "--to", "east")
        ms = {
            f"{g}-{r[:2]}": Java(
                p,
                g + r[:2],
                "Reader",
                p.clients,
                "t",
                f"group.id={g}-{r[:2]}",
                f"group.protocol={g}",
                "enable.auto.commit=false",
                f"auto.offset.reset={r}",
            )
            for g, r in (("classic", "by_duration:PT5S"), ("consumer", "by_duration:PT5S"), ("classic", "latest"))
        }
        finish(p.west, "t", [m.lines for m in ms.values()])
        for m in ms.values():
            m.tell("hold")
        until(lambda: all("holding" in m.lines for m in ms.values()), "busy")
        for m in ms.values():
            m.lines.clear()
        p.act("kill", "west")
        p.command("failover", p.east)
        say("second flip")
        new = named("new", 0, 100)
        write(p.east, "t", new)
        time.sleep(12)
        for m in ms.values():
            m.tell("go")
        time.sleep(5)
        finish(p.east, "t", [m.lines for m in ms.values()])
        wrong = {n: gone for n, m in ms.items() if (gone := missing(new, m.lines))}
        need(not wrong, wrong)
        return "nothing skipped"


main(check, mode="async")
