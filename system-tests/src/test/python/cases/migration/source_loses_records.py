"""The source loses the end of a log that has been copied. The copy follows it, and what it drops must be kept or named."""

from pathlib import Path

from lib import main, need, until
from stock import source_and_destination


def check():
    with source_and_destination() as (old, new):
        old.topic("orders")
        old.write("orders", ["first"])
        segment = Path(old.folder, "data/orders-0", f"{0:020}.log")
        before = segment.read_bytes()
        old.write("orders", ["only-copy"])
        new.begin(old)
        old.stop()
        segment.write_bytes(before)
        old.start()
        old.ready()
        old.write("orders", ["later"])
        until(lambda: new.read("orders") == ["first", "later"], "the copy follows the source")
        kept = any(b"only-copy" in file.read_bytes() for file in Path(new.folder).glob("data/*/*.log"))
        need(
            kept or "orders" in str(new.migrate("status")[1]["problems"]), "a dropped record is neither kept nor named"
        )
        return "the dropped record is kept or named"


main(check, known="neither kept nor named")
