"""A link covers some topics, so its standby lets any transactional ID start on a direct listener. An instance does that by
mistake, and its successor then works on the writer. After a switchover the successor must go on, and the stray one be fenced."""

from lib import main, need, pair, read, until
from settling import Payer, links


def check():
    with pair("--no-link") as p:
        links(p, 2, "pay")
        strays = [Payer(p.west, f"payer-{version}", version, "pay") for version in (1, 2)]
        payers = [Payer(p.east, f"payer-{version}", version, "pay", version - 1).pay() for version in (1, 2)]
        until(lambda: read(p.west, "pay", 0) and read(p.west, "pay", 1), "the commits on the standby")
        p.command("switchover", p.west)
        answers = {payer.name: payer.repeat(p.west) for payer in payers}
        wrong = [f"{name}'s visible commit is {answer}" for name, answer in answers.items() if answer != "confirmed"]
        wrong += [f"the stray {stray.name} can go on" for stray in strays if not stray.is_fenced(p.west)]
        need(not wrong, "; ".join(wrong))
        return "the later instances went on"


main(check)
