"""A level link's writer comes back from a backup, and topics are created there, also through a broker that leads nothing.
That must not degrade the link: the failover which keeps the standby's records is then still lossless."""

from confluent_kafka.admin import NewTopic

from lib import admin, attempt, main, named, need, pair, read, write
from restores import await_problem
from synchronous import await_zero_loss

# Each client sends its change through a broker that it is given at random.
CLIENTS = 12


def check():
    with pair("--mode", "sync") as p:
        p.topics(pay=1)
        await_zero_loss(p)
        p.act("backup", "east")
        write(p.east, "pay", named("p", 0, 10))
        p.settle()
        await_zero_loss(p)
        p.act("restore", "east")
        p.act("start", "east")
        await_problem(p.east, "writer-restored")
        p.act("add-broker", "east")

        clients = [admin(p.east) for _ in range(CLIENTS)]
        changes = [
            client.create_topics([NewTopic(f"t{i}", 1, replica_assignment=[[101]])], request_timeout=25)[f"t{i}"]
            for i, client in enumerate(clients)
        ]
        acknowledged = [change for change in changes if not change.exception()]
        failover = attempt("failover", "--bootstrap-server", p.west, "--depose-live-writer")
        need(failover.returncode == 0, f"no lossless failover: {failover.stderr}")
        need(not acknowledged, "a change was acknowledged without the standby")
        need(read(p.west, "pay") == named("p", 0, 10), "the standby gave up records")
        return "the changes waited, and the failover was lossless"


main(check)
