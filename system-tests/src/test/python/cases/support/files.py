"""The segment files of one replica."""

import glob
import os
import struct


def varint(data, at):
    value = shift = 0
    while True:
        byte, at = data[at], at + 1
        value |= (byte & 127) << shift
        shift += 7
        if byte < 128:
            return (value >> 1) ^ -(value & 1), at


def batches(folder):
    """Yields base offset, last offset, leader epoch, checksum, attributes, producer ID and (offset, key, value) records."""
    for name in sorted(glob.glob(f"{folder}/*.log")):
        try:
            data, at = open(name, "rb").read(), 0
        except FileNotFoundError:
            continue
        while at + 61 <= len(data):
            base, length, epoch, _, crc, attributes, delta, _, _, producer, _, _, count = struct.unpack_from(
                ">qiibIhiqqqhii", data, at
            )
            records, place = [], at + 61
            for _ in range(count if attributes & 7 == 0 else 0):
                size, place = varint(data, place)
                _, inner = varint(data, place + 1)
                offset, inner = varint(data, inner)
                fields = []
                for _ in range(2):
                    n, inner = varint(data, inner)
                    fields.append(None if n < 0 else data[inner : inner + n])
                    inner += max(n, 0)
                records.append((base + offset, *fields))
                place += size
            yield base, base + delta, epoch, crc, attributes, producer, records
            at += 12 + length


def lose_tail(folder, kept):
    """As a loss of power does to a crashed broker's last segment, which Kafka has not synced."""
    name = max(name for name in glob.glob(f"{folder}/*.log") if os.path.getsize(name))
    os.truncate(name, int(os.path.getsize(name) * kept))


def synced(log_dir, topic):
    """How far a broker has synced each partition of a topic."""
    with open(f"{log_dir}/recovery-point-offset-checkpoint") as lines:
        return [int(line.split()[2]) for line in lines if line.startswith(f"{topic} ")]
