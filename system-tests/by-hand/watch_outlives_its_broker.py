"""`status --watch` is given one broker, which dies. It must go on with the other. Run it with src/test/python/cases/run."""

import subprocess
import threading

from lib import TWINLOG, Java, main, need, pair, until


def check():
    with pair(brokers=2) as p:
        given = p.layout["clusters"]["west"]["brokers"][1]
        address = f"127.0.0.1:{given['ports']['DIRECT']}"
        command = [TWINLOG, "status", "--watch", "--json", "--bootstrap-server", address]
        watch, lines = subprocess.Popen(command, stdout=subprocess.PIPE, text=True), []
        Java.started.append(watch)
        threading.Thread(target=lambda: [lines.append(line) for line in watch.stdout], daemon=True).start()
        until(lambda: lines, "the first status")
        p.act("kill", f"west/{given['id']}")
        lines.clear()

        def goes_on():
            return sum('"standby"' in line for line in lines) > 2

        until(lambda: goes_on() or len(lines) > 20, "more lines", 120)
        need(goes_on(), f"it only prints {lines[-1].strip()}")
        return "it went on"


main(check, mode="async")
