"""Behind a cut line, a link that never degrades answers neither a change of the cluster's defaults, nor one that is sent
straight to the controller. No record expires under a retention that has not crossed, and none
without a key is taken while the end of compaction has not."""

import struct
import time

from lib import main, named, need, pair, until, write
from logs import configure, create, extent
from synchronous import Attempt, await_zero_loss, is_stored, make_synchronous
from wire import Wire, text

TOPIC, BROKER = 2, 4


class Setting(Attempt):
    def __init__(self, address, kind, name, key, value):
        wire = Wire(address)
        wire.connect()
        wire.socket.settimeout(90)
        body = struct.pack(">ib", 1, kind) + text(name) + struct.pack(">i", 1) + text(key) + b"\0" + text(value) + b"\0"
        super().__init__(lambda: need(wire.error(44, 0, body, 8) == 0, "refused"))


def check():
    eager = ("--set", "log.retention.check.interval.ms=200", "--set", "log.initial.task.delay.ms=0")
    with pair("--mode", "sync", *eager) as p:
        p.topics(direct=1, expiring=1)
        create(p, "keyed", {"cleanup.policy": "compact"})
        write(p.east, "expiring", named("r", 0, 10))
        await_zero_loss(p)
        make_synchronous(p, "never")
        p.lag()
        controller = f"127.0.0.1:{p.layout['clusters']['east']['controllers'][0]['ports']['CONTROLLER']}"
        changes = {
            "a default": Setting(p.east, BROKER, "", "message.max.bytes", "2000000"),
            "a direct change": Setting(controller, TOPIC, "direct", "retention.ms", "123456789"),
            "a policy": Setting(p.east, TOPIC, "keyed", "cleanup.policy", "delete"),
            "a retention": Attempt(lambda: configure(p.east, "expiring", {"retention.ms": "1"})),
        }
        time.sleep(5)
        Wire(p.east).produce("keyed", 7777, timeout_ms=500)
        keyless = is_stored(p, "keyed", b"r7777")
        early = [name for name, change in changes.items() if change.succeeded()]
        start = extent(p.east, "expiring")[0]
        need(not (early or start or keyless), f"answered: {early}; expired: {start}; taken without a key: {keyless}")
        p.act("heal", "east")
        until(lambda: all(change.succeeded() for change in changes.values()), "the answers")
        until(lambda: extent(p.east, "expiring")[0] == 10, "the records expire")
        return "all waited for the standby"


main(check)
