"""The writer is dead. A standby that only restarts must open on the witness's word. One that is restored must give no end
and no offset of the link until a failover opens it, and must go on serving what is not linked."""

from confluent_kafka.admin import NewTopic

from lib import admin, create_topic, main, named, need, pair, read, until, write
from logs import commit
from restores import await_problem, shown


def check():
    with pair() as p:
        p.command("link alter", p.east, "--topics", "t", "--groups", "g")
        p.topics(t=1)
        write(p.east, "t", named("base", 0, 10))
        commit(p.east, "g", "t", 10)
        until(lambda: shown(p.west, "g", "t") == {"end": 10, "offset": 10}, "the first records and offset cross")
        p.settle()
        create_topic(admin(p.west), NewTopic("local", 1, 1))
        write(p.west, "local", ["own"])
        commit(p.west, "locals", "local", 1)
        p.act("backup", "west")
        write(p.east, "t", named("later", 0, 100))
        commit(p.east, "g", "t", 110)
        until(lambda: shown(p.west, "g", "t") == {"end": 110, "offset": 110}, "the later ones cross")
        # A backup from the standby's last two stamps passes for new.
        p.settle()
        p.settle()
        p.act("kill", "east")

        p.act("stop", "west")
        p.act("start", "west")
        until(lambda: shown(p.west, "g", "t") == {"end": 110, "offset": 110}, "the restarted standby opens")

        p.act("restore", "west")
        p.act("start", "west")
        until(lambda: shown(p.west, "locals", "local") == {"end": 1, "offset": 1}, "what is not linked is served")
        stale = shown(p.west, "g", "t")
        need(not stale, f"the restored standby answered {stale}")
        await_problem(p.west, "unconfirmed")
        stale = shown(p.west, "g", "t")
        need(not stale, f"the restored standby answered {stale} after a while")

        p.command("failover", p.west)
        need(read(p.west, "t") == named("base", 0, 10), "the failover did not open the backup's records")
        return "the restarted standby opened by itself, and the restored one only by a failover"


main(check, mode="async")
