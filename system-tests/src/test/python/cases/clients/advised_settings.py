"""With the manual's settings for a silent region, a lossless failover takes no member's partitions, even if it comes
after their trigger has fired."""

from lib import main, need
from tailers import advice, fail_over_under_members


def check():
    triggers = [int(setting.split("=")[1]) for setting in advice() if "trigger" in setting]
    need(triggers, "inconclusive: the manual's table was not understood")
    return fail_over_under_members(*advice(), after=triggers[-1] / 1000 + 3)


main(check)
