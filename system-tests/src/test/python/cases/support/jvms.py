"""Spares the cases the JVMs' starts and compilations that test nothing. See journal/cheaper-starts.md."""

import glob
import hashlib
import json
import os
import shutil
import subprocess
import tempfile
import threading
import time
from pathlib import Path

COMPILED = Path(__file__).resolve().parents[5] / "target/programs"
RESIDENT = Path(__file__).resolve().parents[1] / "programs/Resident.java"
QUESTIONS = ("status", "check", "history", "link list", "link describe", "link deleted-topics", "quarantine list")
START_SECONDS = 0.4  # About what a JVM's start takes, so that no command comes sooner for being cheap.


def compiled(source, class_path):
    """The JVM's arguments for a single-file program. It is compiled once for each text and set of jars."""
    jars = sorted(os.path.basename(jar) for part in class_path.split(":") for jar in glob.glob(part))
    name = Path(source).stem
    folder = COMPILED / f"{name}-{hashlib.sha256(Path(source).read_bytes() + str(jars).encode()).hexdigest()[:16]}"
    if not folder.exists():
        COMPILED.mkdir(parents=True, exist_ok=True)
        draft = tempfile.mkdtemp(dir=COMPILED)
        try:
            javac = ["javac", "-J-XX:TieredStopAtLevel=1", "-J-XX:+UseSerialGC", "-proc:none", "-nowarn"]
            subprocess.run([*javac, "-cp", class_path, "-d", draft, source], check=True)
            os.rename(draft, folder)
        except OSError:
            if not folder.exists():  # Otherwise another case was first.
                raise
        finally:
            shutil.rmtree(draft, ignore_errors=True)
    return ["-cp", f"{class_path}:{folder}", name]


class Resident:
    """One JVM for the `sandbox` verbs that stage faults, and for questions that a real process has asked before."""

    def __init__(self):
        self.free = threading.Lock()
        self.asked = set()
        self.process = self.surroundings = None

    def run(self, command, seconds):
        """The finished command, or None if it needs a process of its own."""
        if not self.takes(command) or not self.free.acquire(blocking=False):
            return None
        try:
            begin_at = time.monotonic() + START_SECONDS
            if not self.is_ready(command[0]):
                return None
            time.sleep(max(0, begin_at - time.monotonic()))
            limit = threading.Timer(seconds, self.process.kill)
            limit.daemon = True
            limit.start()
            print(json.dumps(command[1:]), file=self.process.stdin, flush=True)
            answer = self.process.stdout.readline()
            limit.cancel()
            if not answer:
                self.end()
                raise RuntimeError(f"{command} ended the resident JVM, or took over {seconds} s")
            return subprocess.CompletedProcess(command, *json.loads(answer))
        finally:
            self.free.release()

    def takes(self, command):
        if command[1:2] == ["sandbox"]:
            return command[2:3] not in (["up"], ["rehearse"])
        is_repeat = tuple(command) in self.asked
        self.asked.add(tuple(command))
        return is_repeat and " ".join(command[1:]).startswith(QUESTIONS)

    def is_ready(self, script):
        """It is started anew once a process would differ from it. That of a release before 0.5 never gets ready."""
        surroundings = (script, os.getcwd(), dict(os.environ))
        if surroundings != self.surroundings:
            self.end()
            self.surroundings = surroundings
            home = Path(script).parents[1]
            java = f"{os.environ['JAVA_HOME']}/bin/java" if os.environ.get("JAVA_HOME") else "java"
            options = ["-Xlog:disable", "-XX:TieredStopAtLevel=1", "-Xms32m", f"-Dtwinlog.home={home}"]
            options += ["-Dsun.net.inetaddr.ttl=0", "-Dsun.net.inetaddr.negative.ttl=0"]
            options += os.environ.get("TWINLOG_OPTS", "").split()
            self.process = subprocess.Popen(
                [java, *options, *compiled(RESIDENT, f"{home}/lib/*")],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                encoding="utf-8",
            )
            if self.process.stdout.readline() != "ready\n":
                self.process.kill()
                self.process = None
        return self.process is not None

    def end(self):
        if self.process:
            self.process.kill()
            self.process.wait()
        self.process = self.surroundings = None
