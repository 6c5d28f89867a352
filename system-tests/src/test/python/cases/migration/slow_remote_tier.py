"""The source's remote tier takes longer to begin a read than its broker waits, so every fetch is answered without records.
The migration must wait longer, say so when that does not help, and copy the topic once the broker waits too."""

import glob
import subprocess
import tempfile
import time

from lib import PROGRAMS, main, need, until
from stock import jars, java_login, source_and_destination

TIERED = {
    "remote.log.storage.system.enable": "true",
    "remote.log.storage.manager.class.name": "SlowStore",
    "rsm.config.delay.ms": 1000,
    "remote.fetch.max.wait.ms": 100,
    "remote.log.metadata.manager.listener.name": "MAIN",
    "rlmm.config.remote.log.metadata.topic.replication.factor": 1,
    "rlmm.config.remote.log.metadata.topic.num.partitions": 1,
    "remote.log.manager.task.interval.ms": 500,
    "log.retention.check.interval.ms": 500,
    "log.initial.task.delay.ms": 500,
    **java_login("admin", "rlmm.config.remote.log.metadata.common.client."),
}


def check():
    with tempfile.TemporaryDirectory() as classes:
        subprocess.run(
            ["javac", "-proc:none", "-cp", jars("3.9"), "-d", classes, f"{PROGRAMS}/SlowStore.java"], check=True
        )
        with source_and_destination("3.9", source=TIERED, source_jars=":" + classes) as (old, new):
            old.topic(
                "orders",
                settings={"remote.storage.enable": "true", "segment.bytes": str(1 << 20), "local.retention.ms": "1000"},
            )
            values = [f"{i:01000}" for i in range(2000)]
            old.write("orders", values, **{"batch.size": 100000})
            until(
                lambda: not glob.glob(f"{old.folder}/data/orders-0/{0:020}.log"),
                "the first segment is only remote",
                120,
            )
            need(new.migrate("start", "--source", old.address)[0] == 0, "inconclusive: the start failed")
            end = time.monotonic() + 60
            while "remote storage" not in str((status := new.migrate("status")[1]).get("problems")):
                need(
                    time.monotonic() < end,
                    f"{status['lag_records']} records do not cross, and the problems are {status['problems']}",
                )
                time.sleep(3)
            old.configure("broker", "1", "remote.fetch.max.wait.ms", "20000")
            new.cut_over()
            need(new.read("orders") == values, "the copy differs")
            return "the stuck copy was named, and then crossed whole"


main(check)
