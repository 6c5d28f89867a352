"""With the manual's settings for a silent region, a lossless failover takes no member's partitions, even if it comes
after their trigger has fired."""

import re
from pathlib import Path

from lib import main, need
from tailers import fail_over_under_members

MANUAL = Path(__file__).parents[6] / "docs/clients.md"


def advice():
    section = MANUAL.read_text().partition("## Settings for a silent region")[2].partition("\n#")[0]
    return re.findall(r"^\| `([\w.]+=[\w.]+)`(?! \(4.x producers)", section, re.M)


def check():
    triggers = [int(setting.split("=")[1]) for setting in advice() if "trigger" in setting]
    need(triggers, "inconclusive: the manual's table was not understood")
    return fail_over_under_members(*advice(), after=triggers[-1] / 1000 + 3)


main(check)
