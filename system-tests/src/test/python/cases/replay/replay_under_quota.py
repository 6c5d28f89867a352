"""A replay pays once although its settings name an interceptor, and a Java agent adds a header.
Under a client quota it is slowed down, stops at SIGTERM, and finishes."""

import subprocess
import tempfile
import time
from pathlib import Path

from books import bulk, come_back, create, fail_over, replay, replay_args, settle, stop_mirroring, twice, values
from lib import CONTROL, JARS, PROGRAMS, RELEASE, TWINLOG, main, need, pair, until

TRACED = [f"traced-{i}" for i in range(20)]
RECORDS = [f"{i}-" + "x" * 1000 for i in range(5000)]


def tracer(p):
    """Builds the agent, and returns its options."""
    folder, asm = tempfile.mkdtemp(dir=p.folder), "--add-exports=java.base/jdk.internal.org.objectweb.asm=ALL-UNNAMED"
    subprocess.run(["javac", asm, "-cp", f"{RELEASE}/lib/*", "-d", folder, f"{PROGRAMS}/Tracer.java"], check=True)
    Path(folder, "manifest").write_text("Premain-Class: Tracer\n")
    subprocess.run(["jar", "-cfm", f"{folder}.jar", "manifest", "."], cwd=folder, check=True)
    return [asm, f"-javaagent:{folder}.jar"]


def with_an_interceptor(p):
    with tempfile.NamedTemporaryFile("w") as settings:
        print("interceptor.classes=Stamping", file=settings, flush=True)
        program = [
            "java",
            "-XX:TieredStopAtLevel=1",
            *tracer(p),
            "-cp",
            f"{RELEASE}/lib/*",
            f"{PROGRAMS}/Stamping.java",
        ]
        chosen = ["--topic", "traced", "--writer-command-config", settings.name]
        done = subprocess.run([*program, *replay_args(p, "east", "west", *chosen)], capture_output=True, text=True)
    need(done.returncode == 0, f"the replay with an interceptor failed: {done.stderr[-400:]}")
    need("stamped" in done.stderr, "inconclusive: the agent saw no record")
    replay(p, "east", "west", "--topic", "traced")
    log = values(p.west, "traced")
    need(log == TRACED, f"after two replays the writer has {len(log)} records, and {len(twice(log))} of them twice")


def interrupted(p):
    """Returns how many records it had written."""
    command = [TWINLOG, *replay_args(p, "east", "west", "--topic", "t")]
    with subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL) as running:
        until(lambda: running.poll() is not None or values(p.west, "t"), "the replay's first commit")
        need(running.poll() is None or CONTROL, f"the replay ended with {running.poll()} before the signal")
        running.terminate()
        began = time.monotonic()
    # The writer would take 10 s or more to time an abandoned transaction out.
    need(time.monotonic() - began < 8, f"SIGTERM took {time.monotonic() - began:.0f} s to end the replay")
    return len(values(p.west, "t"))


def check():
    with pair() as p:
        create(p, "t")
        create(p, "traced")
        settle(p, "west")
        stop_mirroring(p, "east")
        bulk(p.east, "t", RECORDS)
        bulk(p.east, "traced", TRACED)
        fail_over(p, "east")
        come_back(p, "east")
        with_an_interceptor(p)
        if not CONTROL:
            subprocess.run(
                ["java", "-cp", JARS, f"{PROGRAMS}/Quota.java", p.west, "150000"], check=True, capture_output=True
            )
        before = interrupted(p)
        code, done = replay(p, "east", "west", "--topic", "t")
        counts = (code, done.get("replayed", 0), done.get("replayed_before", 0)) if code == 0 else code
        need(counts == (0, len(RECORDS) - before, before), f"after {before} records the replay gives {done}")
        need(values(p.west, "t") == RECORDS, "the writer does not have each record once and in order")
        return f"all are replayed once, {before} of them before the signal"


main(check, mode="async")
