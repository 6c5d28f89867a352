"""One failover loses records of several topics, and the new writer's log must decide each one's fate:

- `fares` (LogAppendTime): later payments have the same keys and values, but other headers. All are gone.
- `tolls` (LogAppendTime): another producer writes equal records, which may be retries. All are doubtful.
- `due`: the retries are stamped 15 minutes ahead. All were resent.
- `expired`: the retries are deleted before the rejoin. All are doubtful, and written only on the operator's word.
- `fresh` never crossed. It is made on the new writer and replayed, and then deleted and made again: no second replay.
- `strict` refuses old timestamps, and `zone`, which sorts after it, must come back all the same.

Without the operator's word, a replay waits for the producers' retries, and leaves out those that came meanwhile
(`late`). It refuses a writer that is not the link's.
"""

import json
import os
import signal
import subprocess
import time
from collections import Counter

from confluent_kafka.admin import NewTopic

from books import (
    answer,
    brief,
    come_back,
    create,
    delete_records,
    fail_over,
    lost,
    messages,
    precise_now,
    replay,
    replay_args,
    send,
    settle,
    stop_mirroring,
    values,
)
from lib import TWINLOG, admin, create_topic, main, named, need, pair, write

APPEND_TIME = {"message.timestamp.type": "LogAppendTime"}


def fares(ids):
    return [{"key": f"card-{i % 100}", "value": "2.80", "headers": {"payment": str(i)}} for i in ids]


def make(client, topic):
    create_topic(client, NewTopic(topic, 1, 1))


def without_the_word(p, topic, options=""):
    args = [word for word in replay_args(p, "east", "west", "--topic", topic, "--json") if word != "--producers-done"]
    pipes = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen([TWINLOG, *args], env={**os.environ, "TWINLOG_OPTS": options}, text=True, **pipes)


def wait_announced(running):
    return next((line for line in running.stderr if "--producers-done" in line), "")


def first_words(p):
    """What a replay says first when it is not told that the producers are done. It must write nothing meanwhile."""
    with without_the_word(p, "zone") as waiting:
        words = wait_announced(waiting)
        waiting.kill()
    return words


def retried_during_the_wait(p, failed_over, retries):
    """The exit status, and how many were replayed and resent, of a replay whose wait ends in 20 s."""
    wait_ms = int((time.time() - failed_over + 20) * 1000)
    with without_the_word(p, "late", f"-Dtwinlog.replay.wait.ms={wait_ms}") as waiting:
        need(wait_announced(waiting), "inconclusive: the replay did not wait")
        waiting.send_signal(signal.SIGSTOP)
        try:
            send(p.west, "late", retries)
        finally:
            waiting.send_signal(signal.SIGCONT)
        try:
            (row,) = json.loads(waiting.communicate(timeout=90)[0])["ranges"]
        finally:
            waiting.kill()
    return waiting.returncode, row["replayed"], row["resent"]


def check():
    with pair() as p:
        for topic, settings in {
            "fares": APPEND_TIME,
            "tolls": APPEND_TIME,
            "due": {},
            "expired": {},
            "strict": {"message.timestamp.before.max.ms": "10000"},
            "zone": {},
            "late": {},
        }.items():
            create(p, topic, settings=settings)
        settle(p, "west")
        stop_mirroring(p, "east")
        now = precise_now()
        repeated = {
            "tolls": [{"key": f"car-{i}", "value": "1.50"} for i in range(10)],
            "due": [{"value": value, "timestamp": now + 15 * 60_000} for value in named("p", 0, 3000)],
            "expired": [{"value": value, "timestamp": now} for value in named("p", 0, 20)],
        }
        send(p.east, "fares", fares(range(100)))
        for topic, records in repeated.items():
            send(p.east, topic, records)
        east, west = admin(p.east), admin(p.west)
        make(east, "fresh")
        write(p.east, "fresh", named("p", 0, 50))
        write(p.east, "strict", named("p", 0, 30))
        too_old = time.time() + 11
        write(p.east, "zone", named("p", 0, 40))
        late = [{"value": value, "timestamp": now} for value in named("p", 0, 20)]
        send(p.east, "late", late)
        failed_over = time.time()
        fail_over(p, "east")
        for topic, records in repeated.items():
            send(p.west, topic, records)
        send(p.west, "fares", fares(range(100, 200)))
        delete_records(p.west, "expired")
        come_back(p, "east")
        make(west, "fresh")

        wrong = []

        def expect(what, got, wanted):
            if got != wanted:
                wrong.append(f"{what}: {got}, not {wanted}")

        code, report = lost(p, "west")
        expect("lost's exit status", code, 1)
        expect("gone", report["topics"], {"fares": 100, "fresh": 50, "late": 20, "strict": 30, "zone": 40})
        expect("resent and doubtful", (report["resent"], report.get("doubtful")), (3000, 30))
        expect("named as doubtful", "expired-0, tolls-0" in str(report["unknown"]).replace(" and ", ", "), True)
        expect("a replay without the word", first_words(p).startswith("Waiting"), True)
        expect("written before the retries' end", len(values(p.west, "zone")), 0)
        expect("after the wait", retried_during_the_wait(p, failed_over, late[:5]), (0, 15, 5))
        expect("each once", values(p.west, "late"), [record["value"] for record in late])

        time.sleep(max(0, too_old - time.time()))
        code, document = answer(*replay_args(p, "east", "west", "--all"))
        expect("the replay", (code, [one["topic"] for one in document.get("refused", [])]), (1, ["strict"]))
        back = {topic: len(values(p.west, topic)) for topic in ("tolls", "due", "expired", "strict", "zone")}
        expect("on the writer", back, {"tolls": 10, "due": 3000, "expired": 0, "strict": 0, "zone": 40})
        paid = Counter(int(dict(m.headers())["payment"]) for m in messages(p.west, "fares"))
        expect("fares paid, and most often", (len(paid), max(paid.values())), (200, 1))
        need(not wrong, "; ".join(wrong))

        for column in ("replayed", "replayed_before"):
            done = replay(p, "east", "west", "--topic", "expired,tolls", "--write-doubtful")
            expect("on the operator's word", done, (0, {column: 30}))
        delete_records(p.west, "zone")
        west.delete_topics(["fresh"])["fresh"].result(30)
        make(west, "fresh")
        expect(
            "once the copies are deleted",
            replay(p, "east", "west", "--topic", "fresh,zone"),
            (0, {"replayed_before": 90}),
        )
        code, report = lost(p, "west")
        expect(f"the last account ({brief(report)})", (code, report["topics"]), (0, {"strict": 30}))
        need(not wrong, "; ".join(wrong))
        return "each record has its true fate"


main(check, mode="async")
